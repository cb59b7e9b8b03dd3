#include "trigger/election/decoding_queue.h"

#include "core/limit.h"
#include "trigger/model/candidate.h"
#include "trigger/model/key_index.h"

namespace pluck {
namespace {

/// Enough to keep all workers busy.
constexpr Limit most_pages{"pages that a standby decodes at once", 16};
/// A smaller page is decoded sooner than a thread is woken.
constexpr size_t least_offloaded_bytes = 8U << 10;

}  // namespace

Result<DecodedPage> decode_page(const Page& page, const Config& config) {
  Result<PageBody> body = page.body();
  PLUCK_TRY(body);
  auto batch = std::make_shared<Batch>();
  DecodedPage decoded{.accepted = batch};
  for (const Accepted& accepted : std::exchange(body->accepted, {})) {
    const Decision& decision = accepted.decision;
    decoded.triggers.push_back(accepted.trigger);
    batch->traits.push_back({.is_dump = decision.dump, .share = share_of(decision.type, config)});
    batch->ids.push_back(DecisionId::of(decision));
    batch->fingerprints.push_back(fingerprint_of(decision));
    batch->windows.push_back(decision.window());
    batch->modules.insert(batch->modules.end(), accepted.modules.begin(), accepted.modules.end());
    batch->module_starts.push_back(batch->modules.size());
  }
  for (const Saved& saved : std::exchange(body->saved, {})) {
    decoded.saved.push_back({saved.trigger, saved.missing.empty()});
  }
  decoded.rest = std::move(*body);
  return decoded;
}

void DecodingQueue::add(Page page) {
  const std::shared_ptr<Item> item = items_.emplace_back(std::make_shared<Item>());
  item->page = std::move(page);
  offload_(item->page.encoded_body.size() < least_offloaded_bytes ? Worker::none : Worker::any,
           [item, &config = config_] {
             item->body = decode_page(item->page, config);
             item->is_done.store(true, std::memory_order_release);
           });
}

void DecodingQueue::add(const Hole& hole) {
  Item& item = *items_.emplace_back(std::make_shared<Item>());
  item.hole = hole;
  item.is_done = true;
}

std::shared_ptr<const DecodingQueue::Item> DecodingQueue::take() {
  if (items_.empty() || !items_.front()->is_done.load(std::memory_order_acquire)) {
    return nullptr;
  }
  std::shared_ptr<const Item> item = std::move(items_.front());
  items_.pop_front();
  return item;
}

bool DecodingQueue::is_full() const {
  return items_.size() >= most_pages();
}

}  // namespace pluck

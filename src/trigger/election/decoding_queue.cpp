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
  DecodedPage decoded;
  decoded.keys.reserve(body->accepted.size());
  TriggerBatchMaker maker;
  for (const Accepted& accepted : std::exchange(body->accepted, {})) {
    const Decision& decision = accepted.decision;
    const DecisionId id = DecisionId::of(decision);
    decoded.keys.push_back({id, accepted.trigger, fingerprint_of(decision), decision.dump});
    if (decision.dump) {
      continue;
    }
    maker.add({.id = accepted.trigger,
               .modules = accepted.modules,
               .window = decision.window(),
               .decision = id,
               .share = static_cast<uint16_t>(share_of(decision.type, config))});
    if (maker.is_full()) {
      decoded.accepted.push_back(maker.finish({}, true));
    }
  }
  if (!maker.empty()) {
    decoded.accepted.push_back(maker.finish({}, true));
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

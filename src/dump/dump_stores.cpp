#include "dump/dump_stores.h"

#include "blob/saving_domains.h"
#include "blob/storage_view.h"

namespace pluck {
namespace {

constexpr Duration question_patience = 1s;
constexpr Duration shunning = 250ms;
constexpr Duration stuck_after = 2s;
/// Half of what a ShareWriter may have in hand, and for longer than a sync should take.
constexpr size_t lagging_puts = 24;
constexpr Duration lagging_after = 100ms;

}  // namespace

DumpStores::DumpStores(World& world, const Config& config, uint32_t readout)
    : world_(world),
      config_(config),
      readout_(readout),
      domains_(saving_domains(config, orders_)),
      hosts_(failure_domains(config, orders_)),
      questions_(world, config, 0, question_patience),
      writes_(world, config, 1, std::clamp<Duration>(config.buffer / 4, 500ms, 2s)),
      detours_(world, config, 2, question_patience) {}

StorageCalls& DumpStores::line_of(Peer peer) {
  if (detours_.owns(peer)) {
    return detours_;
  }
  return writes_.owns(peer) ? writes_ : questions_;
}

void DumpStores::set_retired(const std::vector<StorageId>& retired) {
  if (retired != orders_.retired) {
    orders_.retired = retired;
    domains_ = saving_domains(config_, orders_);
    hosts_ = failure_domains(config_, orders_);
    places_.clear();
  }
}

const std::vector<DumpPlace>& DumpStores::places() {
  if (places_.empty()) {
    places_ = dump_places(config_, orders_.retired);
  }
  return places_;
}

void DumpStores::put(Blob blob, std::weak_ptr<void> owner, std::function<void(const BlobRef&)> done) {
  PLUCK_CHECK(total_size(blob.parts) <= max_blob_bytes);
  waiting_.push_back({std::move(blob), std::move(owner), std::move(done)});
}

bool DumpStores::is_stuck() const {
  return failing_since_ != never && world_.now() - failing_since_ > stuck_after;
}

bool DumpStores::is_fit(StorageId node) const {
  const auto failure = failures_.find(node);
  return !is_retired(node) && (failure == failures_.end() || (!failure->second.is_on_trial &&
                                                              world_.now() >= failure->second.shunned_until));
}

/// A slow node keeps answering, and so never fails. But a writer stops once all its packs wait there.
bool DumpStores::lags(StorageId node) const {
  const std::multiset<Instant>& puts = unanswered_[node.value];
  return puts.size() >= lagging_puts && world_.now() - *puts.begin() > lagging_after;
}

std::optional<StorageId> DumpStores::third_node(const BlobRef& blob) const {
  for (uint32_t step = 1; step < size(); ++step) {
    if (const StorageId node{(blob.second_copy.value + step) % size()};
        is_fit(node) && hosts_[node.value] != hosts_[blob.first_copy.value] &&
        hosts_[node.value] != hosts_[blob.second_copy.value]) {
      return node;
    }
  }
  return std::nullopt;
}

std::optional<StorageId> DumpStores::choose(const Blob& blob) {
  if (const std::optional<StorageId> third = blob.twin_of ? third_node(*blob.twin_of) : std::nullopt) {
    return third;
  }
  std::optional<StorageId> least_busy;
  for (uint32_t step = 0; step <= size(); ++step) {
    const StorageId node = step == 0 ? place().first : StorageId{(place().second.value + step - 1) % size()};
    if (!is_fit(node)) {
      continue;
    }
    if (!lags(node)) {
      return node;
    }
    if (!least_busy || unanswered_[node.value].size() < unanswered_[least_busy->value].size()) {
      least_busy = node;
    }
  }
  return least_busy;
}

void DumpStores::send(StorageId node, Put put) {
  if (const auto failure = failures_.find(node); failure != failures_.end()) {
    failure->second.is_on_trial = true;
  }
  const Blob blob = put.blob;
  const StorageId partner = domain_of(node) == domain_of(place().second) ? place().first : place().second;
  const BlobRef ref{blob.id, total_size(blob.parts), blob.checksum, node, partner};
  const auto sent = unanswered_[node.value].insert(world_.now());
  const auto on_answer = [this, ref, sent, put = std::move(put)](const std::optional<PutDone>& answer,
                                                                 const Bytes& /*payload*/) {
    unanswered_[ref.first_copy.value].erase(sent);
    if (answer && answer->stored == StorageOutcome::yes) {
      failures_.erase(ref.first_copy);
      failing_since_ = never;
      if (!put.owner.expired()) {
        put.done(ref);
      }
    } else {
      failures_[ref.first_copy] = {world_.now() + shunning};
      failing_since_ = std::min(failing_since_, world_.now());
      waiting_.push_front(put);
    }
  };
  writes_.call<PutDone>(node, PutBlob{0, blob.id, blob.checksum, blob.label, partner}, blob.parts, on_answer);
}

Instant DumpStores::step() {
  std::erase_if(waiting_, [](const Put& put) { return put.owner.expired(); });
  for (std::optional<StorageId> node; !waiting_.empty() && (node = choose(waiting_.front().blob));
       waiting_.pop_front()) {
    send(*node, std::move(waiting_.front()));
  }
  // Whatever still waits has failed on some line, which is reviewed often enough.
  return std::min({questions_.step(), writes_.step(), detours_.step()});
}

}  // namespace pluck

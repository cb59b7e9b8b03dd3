#include "storage/dump_drain.h"

namespace pluck {
namespace {

constexpr Duration rest_after_failure = 250ms;
constexpr Duration stuck_after = 5s;

/// Beside new packs one blob is under way, and each is followed by a rest of this many times its length.
int64_t rest_factor(DiskLoad load) {
  if (load == DiskLoad::none) {
    return 0;
  }
  return load == DiskLoad::some ? 1 : 8;
}

void move_series(DumpSeries series, BlobSet& from, BlobSet& to) {
  for (const Range<BlobId> names : {series.manifests(), series.packs()}) {
    for (const BlobId& id : from.list(names.begin, names.end)) {
      from.erase(id);
      to.insert(id);
    }
  }
}

}  // namespace

bool DumpDrain::is_open(const BlobId& id) const {
  const std::optional<DumpSeries> series = DumpSeries::of(id);
  return series && open_until_.contains(*series);
}

void DumpDrain::take_over(StorageId node) {
  Pairing& pairing = inventory_.pairing(node);
  for (const auto& [series, until] : open_until_) {
    if (!is_retired_) {
      move_series(series, pairing.lacking, pairing.draining);
    }
  }
}

void DumpDrain::review(uint32_t nodes, bool is_retired, Instant now) {
  is_retired_ = is_retired;
  std::erase_if(open_until_, [&](const auto& entry) {
    const bool is_over = is_retired || now >= entry.second;
    for (StorageId node; node.value < nodes; ++node) {
      Pairing& pairing = inventory_.pairing(node);
      move_series(entry.first, is_over ? pairing.draining : pairing.lacking,
                  is_over ? pairing.lacking : pairing.draining);
    }
    return is_over;
  });
}

std::optional<BlobId> DumpDrain::next(StorageId node, DiskLoad load, Instant now) {
  const BlobSet& draining = inventory_.pairing(node).draining;
  if (draining.empty()) {
    return std::nullopt;
  }
  Lane& lane = lanes_[node];
  if (now < lane.rests_until || (load != DiskLoad::none && !lane.under_way.empty())) {
    return std::nullopt;
  }
  for (const BlobId& id : draining.list({}, highest_blob_id, lane.under_way.size() + 1)) {
    if (lane.under_way.insert(id).second) {
      lane.sent_at = now;
      lane.stuck_at = std::min(lane.stuck_at, now + stuck_after);
      lane.load = DumpSeries::is_manifest(id) ? DiskLoad::none : load;
      return id;
    }
  }
  return std::nullopt;
}

void DumpDrain::ended(StorageId node, const BlobId& id, bool is_copied, Instant now) {
  const auto found = lanes_.find(node);
  if (found == lanes_.end() || found->second.under_way.erase(id) == 0) {
    return;
  }
  Lane& lane = found->second;
  const Duration rest = std::min<Duration>((now - lane.sent_at) * rest_factor(lane.load), 1s);
  lane.rests_until = std::max(lane.rests_until, now + (is_copied ? rest : rest_after_failure));
  lane.stuck_at = is_copied ? never : lane.stuck_at;
  // The partner may have put it off because it has it.
  if (Pairing& pairing = inventory_.pairing(node); !is_copied && pairing.draining.contains(id)) {
    pairing.fresh.emplace(id, 0);
  }
}

bool DumpDrain::is_stuck(StorageId node, Instant now) const {
  const auto found = lanes_.find(node);
  return found != lanes_.end() && now >= found->second.stuck_at;
}

Instant DumpDrain::next_due(Instant now) const {
  Instant due = never;
  for (const auto& [node, lane] : lanes_) {
    due = lane.rests_until > now ? std::min(due, lane.rests_until) : due;
  }
  return due;
}

std::optional<BlobId> find_forerunner(Inventory& inventory, uint32_t nodes, const BlobId& head) {
  std::optional<BlobId> best;
  for (StorageId node; node.value < nodes && DumpSeries::is_manifest(head); ++node) {
    for (const BlobId& id : inventory.pairing(node).blobs.list({head.writer, 0}, {head.writer, UINT64_MAX})) {
      if (rank_as_forerunner(head, id) > rank_as_forerunner(head, best.value_or(head))) {
        best = id;
      }
    }
  }
  return best;
}

RangeSet<BlobId> blobs_of_share(Inventory& inventory, uint32_t nodes, DumpSeries series, uint32_t readout) {
  RangeSet<BlobId> blobs;
  for (const Range<BlobId> names : {series.manifests_of(readout), series.packs_of(readout)}) {
    for (StorageId node; node.value < nodes; ++node) {
      for (const BlobId& id : inventory.pairing(node).blobs.list(names.begin, names.end)) {
        blobs.add(only(id));
      }
    }
  }
  return blobs;
}

}  // namespace pluck

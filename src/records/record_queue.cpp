#include "records/record_queue.h"

#include <algorithm>

namespace pluck {
namespace {

constexpr size_t max_records = 8192;
/// A reader has two queues.
constexpr uint64_t cache_bytes_per_queued_byte = 16;

/// A queued record keeps its packs' indexes in memory, but shares them with hundreds of its neighbours.
uint64_t weight_of(const Record& record) {
  uint64_t bytes = footprint(record);
  for (const PackRef& pack : record.packs) {
    bytes += pack.index_size / 256;
  }
  return bytes;
}

}  // namespace

bool RecordQueue::has_room() const {
  return entries_.size() < max_records && bytes_ <= cache_.budget_bytes() / cache_bytes_per_queued_byte;
}

void RecordQueue::add(Record record) {
  const uint64_t weight = weight_of(record);
  bytes_ += weight;
  entries_.push_back({.record = std::move(record), .weight = weight});
}

void RecordQueue::open_packs() {
  for (; opened_ < entries_.size(); ++opened_) {
    Entry& entry = entries_[opened_];
    entry.packs.reserve(entry.record.packs.size());
    while (entry.packs.size() < entry.record.packs.size()) {
      const PackRef& pack = entry.record.packs[entry.packs.size()];
      if (!cache_.can_open(pack)) {
        return;
      }
      entry.packs.push_back(cache_.open(pack));
    }
  }
}

bool RecordQueue::has_indexes(size_t place) {
  if (place >= opened_) {
    return false;
  }
  Entry& entry = entries_[place];
  for (; entry.arrived < entry.packs.size(); ++entry.arrived) {
    if (!entry.packs[entry.arrived]->outcome()) {
      return false;
    }
  }
  return true;
}

Record RecordQueue::take() {
  PLUCK_CHECK(opened_ > 0);
  Record record = std::move(entries_.front().record);
  bytes_ -= entries_.front().weight;
  entries_.pop_front();
  --opened_;
  return record;
}

}  // namespace pluck

#pragma once

#include <deque>
#include <memory>

#include "records/pack_cache.h"
#include "records/record.h"

namespace pluck {

/// Records in order, whose packs' indexes are read ahead of need, within a budget of memory.
class RecordQueue {
 public:
  struct Entry {
    Record record;
    absl::InlinedVector<std::shared_ptr<OpenPack>, 2> packs;
    uint64_t weight = 0;
    size_t arrived = 0;  ///< So many of the first packs are known to have an outcome.
  };

  explicit RecordQueue(PackCache& cache) : cache_(cache) {}

  bool empty() const { return entries_.empty(); }
  bool has_room() const;
  void add(Record record);
  /// Asks for as many indexes as the cache allows.
  void open_packs();
  /// Whether there is a record at this place, and the reading of each of its indexes has an outcome.
  bool has_indexes(size_t place);

  /// An entry stays where it is until it is taken.
  Entry& operator[](size_t place) { return entries_[place]; }
  const Entry& operator[](size_t place) const { return entries_[place]; }
  /// Removes the first, which has_indexes().
  Record take();

 private:
  PackCache& cache_;
  std::deque<Entry> entries_;
  uint64_t bytes_ = 0;
  size_t opened_ = 0;  ///< How many have asked for all their indexes.
};

}  // namespace pluck

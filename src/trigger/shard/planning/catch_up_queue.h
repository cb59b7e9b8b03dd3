#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <vector>

#include "core/geometry.h"

namespace pluck {

/// Work that a readout node has held up. When its wait ends, seconds of it are ready at once, and new
/// triggers would queue behind it in the leader, in the log and at the builders. So each group's items leave
/// at a pace, those with the oldest samples first.
///
/// An item may follow the last one once that has had its cost in time, so a little work leaves at once.
/// However much they cost, items may leave half again as fast as their samples were taken, so the queue
/// always catches up.
template <class Item>
class CatchUpQueue {
 public:
  CatchUpQueue(const Geometry& detector, size_t groups)
      : sample_period_(detector.sample_period), groups_(groups) {}

  void add(uint32_t group, SampleIndex end, Item item) {
    groups_[group].items.emplace(end, std::move(item));
    ++size_;
  }

  bool empty() const { return size_ == 0; }
  Instant next_due() const { return empty() ? never : due_of(groups_[first_due()]); }

  /// Passes the item that has been due for longest, if any is, to `work`, which returns its cost.
  template <class Work>
  bool take_due(Instant now, Work work) {
    if (next_due() > now) {
      return false;
    }
    Group& group = groups_[first_due()];
    --size_;
    group.left_at = group.was_empty ? std::max(due_of(group), now - most_credit) : due_of(group);
    auto entry = group.items.extract(group.items.begin());
    group.end = entry.key();
    group.cost = work(std::move(entry.mapped()));
    group.was_empty = group.items.empty();
    return true;
  }

 private:
  /// How much of a time without items may be made up for, since they come several at once.
  static constexpr Duration most_credit = 25ms;

  struct Group {
    absl::btree_multimap<SampleIndex, Item> items;
    // Of the last item that left.
    Instant left_at;
    SampleIndex end;
    Duration cost{};
    bool was_empty = true;  ///< Once it had left.
  };

  size_t first_due() const {
    return std::ranges::min_element(groups_, {}, [this](const Group& group) { return due_of(group); }) -
           groups_.begin();
  }
  Instant due_of(const Group& group) const {
    if (group.items.empty()) {
      return never;
    }
    const int64_t samples =
        std::clamp<int64_t>(group.items.begin()->first - group.end, 0, 24h / sample_period_);
    return group.left_at + std::min(sample_period_ * samples * 2 / 3, group.cost);
  }

  Duration sample_period_;
  std::vector<Group> groups_;
  size_t size_ = 0;
};

}  // namespace pluck

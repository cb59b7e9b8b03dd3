#pragma once

#include <algorithm>
#include <vector>

#include "core/units.h"

namespace pluck {

/// Tells the storage nodes that answer heartbeats much more slowly than most. On a host whose cores are
/// stolen every message waits for one, and so would every copy. Heartbeats show when that ends too, so no
/// trigger has to find it out.
///
/// The standard is the median, so a slow asker blames nobody, and half of the nodes are always left.
class AnswerTimes {
 public:
  explicit AnswerTimes(size_t nodes) : times_(nodes) {}

  void note(StorageId node, Duration took) {
    // One stall is no sickness.
    Duration& time = times_[node.value];
    time += (std::min(took, 2 * limit_) - time) / (took > time ? 4 : 8);
  }
  /// Takes the standard from these nodes.
  template <class Nodes>
  void compare(Nodes nodes) {
    std::vector<Duration> times;
    for (const StorageId node : nodes) {
      times.push_back(times_[node.value]);
    }
    if (!times.empty()) {
      const auto median = times.begin() + std::ssize(times) / 2;
      std::ranges::nth_element(times, median);
      limit_ = *median * 3 / 2 + margin;
    }
  }

  bool is_sluggish(StorageId node) const { return times_[node.value] > limit_; }

 private:
  static constexpr Duration margin = 2ms;

  std::vector<Duration> times_;  ///< Moving averages.
  Duration limit_ = margin;
};

}  // namespace pluck

#pragma once

#include <algorithm>

#include "core/config.h"
#include "trigger/model/context.h"

namespace pluck {

/// How far apart pages are. An entry waits for half of that, and each page has a cost: a swap in etcd, a
/// block on three disks, and a list of the packs that its records share with those of the next.
///
/// So pages follow each other closely only at middling rates. At low ones they would be mostly padding, and
/// at high ones the leader's thread and port have nothing to spare. Nor do they on a single host, where etcd
/// takes its processor time from the samples (journal/the-median-wait.md).
class PagePace {
 public:
  static constexpr Duration shortest = 2ms;
  static constexpr Duration longest = 7ms;

  explicit PagePace(const Config& config)
      : has_several_hosts_(std::ranges::any_of(
            config.nodes, [&](const Node& node) { return node.host != config.nodes.front().host; })) {}

  /// A page with so many bytes of entries was sealed, so long after the one before.
  void note_page(size_t bytes, Duration after) {
    bytes_ += (static_cast<double>(bytes) - bytes_) / 8;
    seconds_ += (seconds(after) - seconds_) / 8;
  }

  Duration interval() const {
    if (!has_several_hosts_ || bytes_ < 1 || seconds_ <= 0) {
      return longest;
    }
    const double rate = bytes_ / seconds_;
    const double to_fill_a_block = padding_bytes / rate;
    const double to_spare_the_leader = seconds(shortest) * rate / easy_bytes_per_second;
    return from_seconds(
        std::clamp(std::max(to_fill_a_block, to_spare_the_leader), seconds(shortest), seconds(longest)));
  }

 private:
  /// About 40,000 triggers.
  static constexpr double easy_bytes_per_second = 4e6;

  bool has_several_hosts_;
  // Moving averages.
  double bytes_ = 0;
  double seconds_ = 0;
};

}  // namespace pluck

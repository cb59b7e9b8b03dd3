// When a reader that waits for samples should look at the rings again.
#pragma once

#include "core/geometry.h"
#include "ring/link_health.h"

namespace pluck {

class LinkPace {
 public:
  /// `pace` is RingLayout::pace.
  LinkPace(const Geometry& geometry, const SharedWord& pace) : geometry_(geometry), pace_(pace) {}

  struct Wait {
    Duration length{};
    bool is_overdue = false;  ///< The samples should have come, so the length is a guess.
  };
  /// For links that have got to `reached`, and are to get to `end`.
  Wait wait_for(SampleIndex reached, SampleIndex end, DetectorTime clock) const {
    // The link process last wrote at about the time of `reached`, and writes again once every `pace`.
    const Duration pace = std::clamp<Duration>(Duration{pace_.load(std::memory_order_relaxed)}, 1ms, 1s);
    const DetectorTime last_write = geometry_.time_of(reached - 1);
    const int64_t writes = (geometry_.time_of(end - 1) - last_write + pace - 1ns) / pace;
    const Duration until_due = last_write + writes * pace + link_latency - clock;
    return until_due > 0ns ? Wait{until_due}
                           : Wait{std::clamp<Duration>(-until_due / 2, link_latency, longest_guess), true};
  }

 private:
  /// Roughly how long after its due time a link process has woken and written.
  static constexpr Duration link_latency = 200us;
  static constexpr Duration longest_guess = 10ms;

  Geometry geometry_;
  const SharedWord& pace_;
};

}  // namespace pluck

#pragma once

#include <map>
#include <vector>

#include "self_trigger/pulse.h"

namespace pluck {

/// Keeps a channel with too many hits from triggering. A finder's mask is far too lenient for that, since a
/// decision costs much more than a hit.
///
/// Hits are counted in each whole second of detector time. Those beyond the limit are muted, and so are all
/// of the next second. So the verdict on a hit needs only its own channel's last two seconds.
class Muting {
 public:
  explicit Muting(const Geometry& detector)
      : detector_(detector), counts_(size_t{detector.links()} * detector.channels) {}

  /// The end of the time in which hits that were not seen before `time` would have mattered.
  static DetectorTime forgets_at(DetectorTime time) {
    return std::chrono::ceil<std::chrono::seconds>(time) + 1s;
  }

  /// Counts it. A channel's pulses must come in order of time.
  bool admits(const Pulse& pulse, uint32_t max_rate_hz) {
    const auto second = static_cast<uint32_t>(pulse.t.time_since_epoch() / 1s);
    Count& count = counts_[pulse.wire];
    if (count.second != second) {
      count = {.second = second, .was_over = count.is_over && count.second + 1 == second};
    }
    if (!count.is_over && ++count.hits > max_rate_hz) {
      count.is_over = true;
      muted_at_[pulse.wire] = pulse.t;
    }
    return !count.is_over && !count.was_over;
  }

  void forget(LinkId link) {
    std::ranges::fill(std::span(counts_).subspan(size_t{link.value} * detector_.channels, detector_.channels),
                      Count{});
  }

  /// The wires that have passed the limit since then. Earlier times cannot be asked for afterwards.
  std::vector<uint32_t> muted_since(DetectorTime time);

 private:
  struct Count {
    uint32_t second = 0;
    uint32_t hits : 30 = 0;
    bool is_over : 1 = false;
    bool was_over : 1 = false;  ///< In the second before.
  };

  Geometry detector_;
  std::vector<Count> counts_;
  std::map<uint32_t, DetectorTime> muted_at_;
};

}  // namespace pluck

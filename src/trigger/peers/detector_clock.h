#pragma once

#include <optional>
#include <vector>

#include "net/world.h"

namespace pluck {

/// The time by the readout nodes' clocks, so that a wrong clock on this host does no harm. It is kept as an
/// offset from the monotonic clock, which a jump of this host's clock does not move.
class DetectorClock {
 public:
  DetectorClock(const World& world, size_t readouts) : world_(world), offsets_(readouts) {}

  DetectorTime now() const { return DetectorTime{world_.now().time_since_epoch()} + offset_; }
  bool is_measured() const { return last_measured_.has_value(); }

  /// The node read its clock at some moment since `asked_at`.
  void note(uint32_t readout, DetectorTime reading, Instant asked_at);
  /// Call it each time that all nodes have been asked.
  void end_round();

 private:
  Duration offset_of(DetectorTime reading) const {
    return reading.time_since_epoch() - world_.now().time_since_epoch();
  }

  const World& world_;
  std::vector<std::optional<Duration>> offsets_;  ///< By readout node, in this round.
  Duration offset_ = offset_of(world_.clock());
  std::optional<Duration> last_measured_;
};

}  // namespace pluck

#pragma once

#include <optional>
#include <vector>

#include "net/world.h"

namespace pluck {

/// A smaller difference between two clocks cannot be told from the time that an answer took.
inline bool clocks_differ(Duration a, Duration b) {
  return std::chrono::abs(a - b) >= 100ms;
}

/// The time by most readout nodes' clocks, so that a wrong clock on this host does no harm, and how far each
/// node is from it. Clocks are kept as offsets from the steady clock, which a jump of this host's does not
/// move.
class DetectorClock {
 public:
  DetectorClock(const World& world, size_t readouts) : world_(world), readouts_(readouts, {offset_}) {}

  DetectorTime now() const { return DetectorTime{world_.now().time_since_epoch()} + offset_; }
  bool is_measured() const { return last_measured_.has_value(); }
  /// A node's clock less now(), or zero if they agree. Until it has answered, it is taken to have this
  /// host's.
  Duration lead_of(uint32_t readout) const;
  /// Whether a node that may still answer is taken to have this host's clock, although nothing bears that out
  /// to within the time by which a window may be announced.
  bool rests_on_guess() const;

  /// The node read its clock at some moment since `asked_at`.
  void note(uint32_t readout, DetectorTime reading, Instant asked_at);
  /// The node is silent, so its clock is unknown.
  void forget(uint32_t readout) { readouts_[readout] = {}; }
  /// A new leader needs the time at once, but the first answer may come from the one clock that is wrong.
  bool can_end_first_round() const { return !is_measured() && answers_ > readouts_.size() / 2; }
  /// Call it each time that all nodes have been asked. True if now() has jumped, which it does only here.
  /// Earlier results of lead_of() must not be added to the new time.
  bool end_round();

 private:
  struct Readout {
    std::optional<Duration> offset;
    bool has_answered = false;
  };

  Duration offset_of(DetectorTime reading) const {
    return reading.time_since_epoch() - world_.now().time_since_epoch();
  }

  const World& world_;
  Duration offset_ = offset_of(world_.clock());
  std::vector<Readout> readouts_;
  std::optional<Duration> last_measured_;
  size_t answers_ = 0;
};

}  // namespace pluck

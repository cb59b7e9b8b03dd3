#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "format/page.h"
#include "net/world.h"
#include "trigger/readouts/module_watch.h"

namespace pluck {

/// The clock that dates a run's events, so that the lengths between them are true whatever happens to the
/// hosts' clocks. It shows the detector time at a run's start, and from then on follows the steady clock.
///
/// Steady clocks of two hosts cannot be compared, so a new leader has to work out how long nobody led. It
/// takes that from the uptime of a host that its predecessor knew, or else from the detector time. Unless
/// those two agree, it keeps within what it has seen for itself.
class RunClock {
 public:
  /// What a new leader knows of its predecessor's clock.
  struct Handover {
    DetectorTime reading;
    Instant read_before;
    std::optional<Instant> read_after;  ///< Known if this node was watching then.
    Duration lead{};                    ///< Over the detector time.
    std::vector<Boot> boots;
    bool follows_unwatched_outage = false;  ///< As LogState::is_in_unwatched_outage.
  };

  /// `readouts` must outlive the clock.
  RunClock(const World& world, const Handover& handover, std::function<DetectorTime()> detector_now,
           std::span<const ReadoutState> readouts);

  /// Until it is set, it shows the earliest time that is possible.
  DetectorTime now() const { return at(world_.now()); }
  DetectorTime at(Instant instant) const { return DetectorTime{instant.time_since_epoch() + offset_}; }
  Duration lead() const { return now() - detector_now_(); }
  /// Of this host and the first readout hosts, `most` in all.
  std::vector<Boot> boots(size_t most) const;

  bool is_set() const { return is_set_; }
  /// Whether this node has seen for itself how long nobody led, to about a second.
  bool has_watched_outage() const;
  /// Whether an uptime has timed the outage, or else the readout nodes' clocks have, and this node has
  /// watched it. Otherwise set() had only a time of day that nothing bears out.
  bool has_measured_outage() const { return has_measured_outage_; }
  /// Call it once, as soon as the detector time is known, or this host's clock has to stand in for it.
  void set(bool readouts_tell_time);
  /// The time at which a run begins if its predecessor ended at `end`. That is `end`, unless the detector
  /// time has been stepped. Then this clock follows it.
  DetectorTime begin_run(DetectorTime end);

 private:
  /// How far this clock is behind its predecessor's.
  std::optional<Duration> lag_by_uptime() const;
  Duration most_lag() const;

  const World& world_;
  Handover handover_;
  std::function<DetectorTime()> detector_now_;
  std::span<const ReadoutState> readouts_;
  Duration offset_;
  bool is_set_ = false;
  bool has_measured_outage_ = false;
};

}  // namespace pluck

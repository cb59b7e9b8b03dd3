// Tells a ring's writer how late a link's timestamps may be, also after its host's clock has been set back.
//
// The steady clock is never set, so the time of day less the steady time, the *skew*, changes only at a step.
// The highest skew that the link has kept up with is remembered. It gives the time of a link that goes on
// when its host is set back, however late or seldom the link's samples come, and whatever further steps the
// host makes. Lateness never lowers it: only a link that sends the host's new time again and again does.
#pragma once

#include <optional>

#include "core/geometry.h"
#include "ring/link_health.h"

namespace pluck {

/// How far a link's clock may run ahead of its host's. It comes out of the margin of Config::ring_length.
inline constexpr Duration max_link_clock_lead = 100ms;

/// Both of the host's clocks, read together.
struct HostTime {
  HostTime() = default;
  HostTime(DetectorTime time_of_day, Instant steady_time) : clock(time_of_day), steady(steady_time) {}
  /// For a time of day that has just been read.
  template <class Unit>
  // NOLINTNEXTLINE(google-explicit-constructor): a source passes only the time of day.
  HostTime(std::chrono::sys_time<Unit> time_of_day)
      : HostTime(time_of_day, std::chrono::steady_clock::now()) {}

  DetectorTime clock;
  Instant steady;
};

class LinkClock {
 public:
  /// `kept_skew` outlives the process, and is 0 at first. `offset` is LinkSettings::clock_offset.
  LinkClock(SharedWord& kept_skew, Duration offset) : kept_skew_(&kept_skew), offset_(offset) {}

  /// The link offers samples that end at `end`. `goes_back` says that it has passed their beginning before.
  /// Returns whether this shows that the link has followed its host's clock back.
  bool observe(DetectorTime end, bool goes_back, HostTime now);
  /// Later timestamps are too far ahead.
  DetectorTime limit(HostTime now) const;

 private:
  Duration skew_at(HostTime now) const { return now.clock.time_since_epoch() + offset_ - since_boot(now); }
  static Duration since_boot(HostTime now) { return now.steady.time_since_epoch(); }
  Duration kept_skew() const;
  void keep(Duration skew) { kept_skew_->store(skew.count(), std::memory_order_relaxed); }
  static bool has_lasted(std::optional<Instant>& since, bool holds, Instant now);

  SharedWord* kept_skew_;
  Duration offset_;
  std::optional<Duration> left_skew_;  ///< What was kept before the link went back, in case it returns.
  /// Since when the link has offered nothing but the host's new time, and nothing but the time that it left.
  std::optional<Instant> follows_since_;
  std::optional<Instant> returns_since_;
};

}  // namespace pluck

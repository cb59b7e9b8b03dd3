#pragma once

#include <algorithm>

#include "core/units.h"

namespace pluck {

/// How long a busy thread rests before it looks for events again.
///
/// A thread that waits for events is woken by each, at a cost to both threads, and then takes a whole round
/// for next to nothing. One that rests is woken by none, and finds them all together. So the busier a thread
/// is, the further apart its rounds begin. One that is mostly idle never rests, and neither does one whose
/// work fills the time (journal/the-leader-at-a-megahertz.md).
class RoundPace {
 public:
  static constexpr Duration longest_beat = 2ms;

  explicit RoundPace(Instant now) : woke_at_(now), idle_at_(now) {}

  /// The thread has nothing left to do. Returns until when it may rest.
  Instant on_idle(Instant now) {
    idle_at_ = now;
    const double part = std::clamp((load_ - easy_load) / (full_load - easy_load), 0.0, 1.0);
    return now < hurried_until_ ? now : woke_at_ + from_seconds(seconds(longest_beat) * part);
  }

  /// It has work again.
  void on_wake(Instant now) {
    if (const double span = seconds(now - woke_at_); span > 0) {
      load_ += (seconds(idle_at_ - woke_at_) / span - load_) * std::min(1.0, span / seconds(memory));
    }
    woke_at_ = now;
  }

  /// A connection has more bytes than one turn has moved. Rests would bound its rate.
  void hurry(Instant now) { hurried_until_ = now + longest_beat; }

 private:
  // Parts of the time.
  static constexpr double easy_load = 0.25;
  static constexpr double full_load = 0.5;
  static constexpr Duration memory = 50ms;

  Instant woke_at_;
  Instant idle_at_;
  Instant hurried_until_;
  double load_ = 0;
};

}  // namespace pluck

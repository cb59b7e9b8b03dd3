#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/units.h"

namespace pluck {

constexpr Duration time_for(uint64_t bytes, uint64_t bytes_per_second) {
  return Duration(1s) * static_cast<int64_t>(bytes) / static_cast<int64_t>(bytes_per_second);
}

/// Spreads background work over time. Up to `burst` of unused time can be made up for.
class Pace {
 public:
  explicit Pace(Duration burst) : burst_(burst) {}

  /// When more may be spent.
  Instant ready_at() const { return ready_at_; }
  void spend(Duration time, Instant now) { ready_at_ = std::max(ready_at_, now - burst_) + time; }

 private:
  Duration burst_;
  Instant ready_at_ = Instant::min();
};

/// Says when work will be done, if it goes on as in the last `period` or two.
class Forecast {
 public:
  explicit Forecast(Duration period) : period_(period) {}

  /// `done` only grows. Call it whenever the work advances, and restart() when it begins anew.
  void note(uint64_t done, Instant now) {
    if (now - newer_.at >= period_) {
      older_ = std::exchange(newer_, {done, now});
    }
    done_ = done;
  }
  void restart(uint64_t done, Instant now) {
    older_ = newer_ = {done, now};
    done_ = done;
  }
  /// In seconds. Nothing while the work stands still.
  std::optional<double> time_left(uint64_t left, Instant now) const {
    if (left > 0 && done_ == older_.done) {
      return std::nullopt;
    }
    return seconds(now - older_.at) * static_cast<double>(left) /
           static_cast<double>(std::max<uint64_t>(done_ - older_.done, 1));
  }

 private:
  struct Mark {
    uint64_t done = 0;
    Instant at{};
  };

  Duration period_;
  Mark older_;
  Mark newer_;
  uint64_t done_ = 0;
};

}  // namespace pluck

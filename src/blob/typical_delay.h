#pragma once

#include <algorithm>

#include "core/units.h"

namespace pluck {

/// A smoothed time that answers take, from which to tell when one is overdue.
class TypicalDelay {
 public:
  explicit TypicalDelay(Duration least_patience) : least_patience_(least_patience) {}

  void note(Duration delay) {
    // One long stall, of this process perhaps, must not switch hedging off for long.
    delay = std::min(delay, 2 * patience());
    // It rises faster than it falls, so that overload soon stops looking like a fault.
    typical_ += (delay - typical_) / (delay > typical_ ? 4 : 16);
  }

  Duration typical() const { return typical_; }
  /// An answer that takes longer is overdue.
  Duration patience() const { return 3 * typical_ + least_patience_; }

 private:
  Duration least_patience_;
  Duration typical_{};
};

}  // namespace pluck

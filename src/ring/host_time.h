#pragma once

#include "core/units.h"

namespace pluck {

/// Both of the host's clocks, read together.
struct HostTime {
  DetectorTime clock;  ///< The time of day, without `clock_offset_s`.
  Instant steady;

  /// It reads them again if the thread was held up in between, since that would pass for a step.
  static HostTime now();

  /// The steady clock is never set, so this changes only at a step of the other.
  Duration skew() const { return clock.time_since_epoch() - steady.time_since_epoch(); }
  bool has_stepped_since(HostTime earlier) const { return std::chrono::abs(skew() - earlier.skew()) > 2ms; }
};

}  // namespace pluck

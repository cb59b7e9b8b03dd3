// `pluck pulse`: decisions that come from a clock, for calibration.
#pragma once

#include <functional>

#include "play/line_source.h"

namespace pluck {

inline constexpr double least_pulse_hz = 1e-4;
inline constexpr double most_pulse_hz = 1e6;

struct Pulses {
  /// Each pulse is this decision, with its number after the key, and a time of its own.
  Decision model;
  double hz = 1;
  bool is_poisson = false;
  uint64_t seed = 0;
  uint64_t count = UINT64_MAX;
  Duration length = Duration::max();
  /// Ends them early.
  std::function<bool()> is_stopped = [] { return false; };
};

/// The times follow from the origin alone, so a sender that is held up shifts none of them. The first
/// periodic one is at the origin. Each is due when its window ends. A step of the clock moves the origin with
/// it, so that it causes neither a silence nor a flood.
std::unique_ptr<LineSource> open_pulse_source(Pulses pulses, std::function<DetectorTime()> clock);

}  // namespace pluck

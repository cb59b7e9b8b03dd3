#include "bench/mix.h"

#include <cmath>

namespace pluck {
namespace {

// Half, because a backlog never drains at the full sustained rate.
constexpr double overload_calm_factor = 0.5;
constexpr double overload_peak_factor = 5;
/// The rise to the peak takes one such part of the length, so 1 s of 30.
constexpr int overload_parts = 30;

double overload_factor(const TrafficSpec& spec, Duration elapsed) {
  const Range<Duration> peak = spec.overload_peak();
  const Range<Duration> rise{peak.begin - spec.length / overload_parts, peak.begin};
  if (rise.contains(elapsed)) {
    return std::lerp(overload_calm_factor, overload_peak_factor,
                     seconds(elapsed - rise.begin) / seconds(rise.size()));
  }
  return peak.contains(elapsed) ? overload_peak_factor : overload_calm_factor;
}

}  // namespace

Duration TrafficSpec::median_window() const {
  switch (mix) {
    case Mix::hot:
    case Mix::bystanders:
      return window.value_or(500us);
    case Mix::overlap:
      return window.value_or(3ms);
    case Mix::bulk:
      return window.value_or(100us);
    default:
      return window.value_or(50us);
  }
}

Duration TrafficSpec::history() const {
  return is_mixed() ? max_late : 0s;
}

double TrafficSpec::rate_at(Duration elapsed) const {
  if (seconds(elapsed % spills.period) >= spills.duty * seconds(spills.period)) {
    return 0;
  }
  return rate_hz / spills.duty * (mix == Mix::overload ? overload_factor(*this, elapsed) : 1);
}

double TrafficSpec::peak_rate() const {
  return rate_hz / spills.duty * (mix == Mix::overload ? overload_peak_factor : 1);
}

}  // namespace pluck

#include "bench/mix.h"

#include <algorithm>
#include <cmath>

namespace pluck {
namespace {

// Half, because a backlog never drains at the full sustained rate.
constexpr double overload_calm_factor = 0.5;
constexpr double overload_peak_factor = 5;
/// The rise to the peak takes one such part of the length, so 1 s of 30.
constexpr int overload_parts = 30;
constexpr double mixed_late_share = 0.01;
constexpr double flood_factor = 10;
constexpr Duration flood_length = 5s;

double overload_factor(const TrafficSpec& spec, Duration elapsed) {
  const Range<Duration> peak = spec.overload_peak();
  const Range<Duration> rise{peak.begin - spec.length / overload_parts, peak.begin};
  if (rise.contains(elapsed)) {
    return std::lerp(overload_calm_factor, spec.peak_factor(),
                     seconds(elapsed - rise.begin) / seconds(rise.size()));
  }
  return overload_calm_factor;
}

}  // namespace

bool TrafficSpec::is_mixed() const {
  constexpr std::array mixes{Mix::mixed,  Mix::incast, Mix::overload, Mix::clustered,
                             Mix::giants, Mix::tails,  Mix::flood,    Mix::drifts};
  return std::ranges::count(mixes, mix) > 0;
}

Range<Duration> TrafficSpec::overload_peak() const {
  const Duration begin = length / 5;
  const Duration usual = mix == Mix::flood ? std::min(length / 2, flood_length) : length / 2;
  return peak_times.value_or(Range<Duration>{begin, begin + usual});
}

Duration TrafficSpec::median_window() const {
  switch (mix) {
    case Mix::hot:
    case Mix::bystanders:
    case Mix::roaming:
      return window.value_or(500us);
    case Mix::overlap:
      return window.value_or(3ms);
    case Mix::bulk:
      return window.value_or(100us);
    case Mix::drifts:
      return window.value_or(1us);
    default:
      return window.value_or(50us);
  }
}

double TrafficSpec::share_of_late() const {
  return late_share.value_or(is_mixed() ? mixed_late_share : 0);
}

Duration TrafficSpec::longest_delay() const {
  return share_of_late() > 0 ? max_late.value_or(usual_max_late) : 0s;
}

double TrafficSpec::rate_at(Duration elapsed) const {
  if (seconds(elapsed % spills.period) >= spills.duty * seconds(spills.period)) {
    return 0;
  }
  if (has_peak() && overload_peak().contains(elapsed)) {
    return peak_rate();
  }
  return rate_hz / spills.duty * (mix == Mix::overload ? overload_factor(*this, elapsed) : 1);
}

double TrafficSpec::peak_factor() const {
  return has_peak() ? peak.value_or(mix == Mix::flood ? flood_factor : overload_peak_factor) : 1;
}

double TrafficSpec::peak_rate() const {
  return rate_hz / spills.duty * peak_factor();
}

TrafficSpec TrafficSpec::modest() const {
  return {.seed = seed,
          .rate_hz = modest_hz,
          .length = length,
          .skew = skew,
          .full_detector_share = full_detector_share,
          .max_late = is_mixed() ? longest_delay() : 0s,
          .min_charge = min_charge,
          .uninstalled = uninstalled};
}

}  // namespace pluck

#include "bench/sustained.h"

#include <algorithm>
#include <cmath>

namespace pluck {
namespace {

constexpr double precision = 1.05;
/// Just within the precision, so that two long trials are enough if the short ones were right.
constexpr double first_long_step = 1.049;
constexpr double largest_step = 2;
constexpr Duration short_trial = 6s;

/// Moves the rate by a growing factor until one has held and one has not, and then bisects.
Result<double> find_edge(double rate, double factor, Duration length, const RateTrial& trial) {
  double held = 0;
  double failed = INFINITY;
  while (failed > held * precision && held < most_searched_rate_hz) {
    const Result<bool> holds = trial(rate, length);
    PLUCK_TRY(holds);
    (*holds ? held : failed) = rate;
    if (failed <= least_searched_rate_hz) {
      return failure("no rate held, down to {} Hz", least_searched_rate_hz);
    }
    rate = held == 0 ? failed / factor : std::min(held * factor, std::sqrt(held * failed));
    rate = std::clamp(rate, least_searched_rate_hz, most_searched_rate_hz);
    factor = std::min(largest_step, factor * factor);
  }
  return held;
}

}  // namespace

Result<double> find_sustained_rate(double start_hz, Duration length, const RateTrial& trial) {
  const Result<double> edge = find_edge(start_hz, largest_step, std::min(length, short_trial), trial);
  return edge && length > short_trial ? find_edge(*edge, first_long_step, length, trial) : edge;
}

}  // namespace pluck

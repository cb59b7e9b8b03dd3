#include "bench/traffic.h"

#include <fmt/compile.h>

#include <algorithm>
#include <cmath>

#include "core/result.h"

namespace pluck {
namespace {

constexpr double window_sigma = 0.5;
constexpr double bystander_share = 0.1;
constexpr Duration bystander_window = 50us;
constexpr double mean_chain_length = 16;
constexpr double incast_hz = 100;
constexpr double long_trigger_period_s = 5;
constexpr Duration long_trigger_window = 5ms;

/// With the usual share of `mixed`, one trigger in 300 then reads all modules.
constexpr double clustered_share = 0.00233;
constexpr double mean_cluster_size = 8;
constexpr double within_cluster_hz = 2000;

// On the real detector a millisecond is 0.3 GB.
constexpr double giant_period_s = 2.5;
constexpr Duration giant_window = 5333us;
constexpr Range<Duration> tail_giant_windows{3333us, 13333us};
constexpr double long_window_share = 0.01;
constexpr Range<Duration> long_windows{3ms, 5ms};
constexpr Duration flood_slice = 2ms;

struct DetectorPart {
  Range<double> modules;  ///< As fractions of the detector.
  double trigger_share;
  double window_factor;
};
/// The smallest part is the busiest, with 30 times the triggers for each module that the largest has.
constexpr std::array detector_parts{DetectorPart{{0, 0.6}, 0.12, 4}, DetectorPart{{0.6, 0.9}, 0.28, 1},
                                    DetectorPart{{0.9, 1}, 0.6, 0.5}};
constexpr double beam_period_s = 0.1;
constexpr Duration beam_window = 500us;

constexpr Range<Duration> drift_windows{2600us, 5400us};
constexpr double drift_byte_share = 0.98;
/// Of the drifts, so many are followed at once by one that overlaps them. Others overlap by chance.
constexpr double followed_drift_share = 0.25;

double drift_rate(const TrafficSpec& spec, const Geometry& detector) {
  const double modules = detector.modules;
  const double mean_modules = std::lerp(std::min(3.5, modules), modules, spec.full_detector_share);
  const double mean_window_s = seconds(spec.median_window()) * std::exp(window_sigma * window_sigma / 2);
  const double mean_drift_s = seconds(drift_windows.begin + drift_windows.end) / 2;
  return spec.rate_hz * mean_modules * mean_window_s / (modules * mean_drift_s) * drift_byte_share /
         (1 - drift_byte_share);
}

void move_back(Decision& decision, Duration by) {
  decision.t -= by;
  if (auto* active = std::get_if<ActiveModules>(&decision.selector)) {
    for (Hit& hit : active->hits) {
      hit.t -= by;
    }
  }
}

}  // namespace

Traffic::Traffic(const TrafficSpec& spec, const Geometry& detector, DetectorTime origin, Slice slice)
    : spec_(spec),
      origin_(origin),
      slice_(slice),
      dice_(spec.seed, 2 * uint64_t{slice.index}),
      part_(detector, spec.uninstalled),
      selectors_(part_.within(spec), part_.detector(), Dice(spec.seed, 2 * uint64_t{slice.index} + 1)),
      drift_hz_(drift_rate(spec, part_.detector())) {
  PLUCK_CHECK(spec.rate_hz > 0 && spec.spills.duty > 0 && spec.spills.period > 0s && detector.modules > 0);
  next_s_ = arrival_after(0);
  if (slice.index != 0) {
    return;
  }
  if (spec.mix == Mix::incast || spec.mix == Mix::giants || spec.mix == Mix::clustered) {
    next_extra_s_ = extra_gap();
  }
  if (spec.mix == Mix::incast) {
    next_long_s_ = long_trigger_period_s / 2;
  } else if (spec.mix == Mix::giants || spec.mix == Mix::tails) {
    next_long_s_ = giant_period_s / 2;
  } else if (spec.mix == Mix::flood) {
    next_long_s_ = seconds(spec.overload_peak().begin + flood_slice);
  } else if (spec.mix == Mix::parts) {
    next_long_s_ = beam_period_s / 2;
  } else if (spec.mix == Mix::drifts) {
    next_long_s_ = dice_.gap(drift_hz_);
  }
}

std::optional<Arrival> Traffic::next() {
  std::optional<Arrival> found = next_of_any_kind();
  while (found && spec_.mix == Mix::bystanders && found->kind != TriggerKind::bystander) {
    found = next_of_any_kind();
  }
  if (found) {
    part_.renumber(found->decision.selector);
    round_times(*found);
  }
  return found;
}

void Traffic::round_times(Arrival& arrival) const {
  if (spec_.burst > 0s) {
    arrival.send += spec_.burst - (arrival.send - origin_) % spec_.burst;
  }
  if (spec_.tick > 0s) {
    move_back(arrival.decision, ((arrival.decision.t - origin_) % spec_.tick + spec_.tick) % spec_.tick);
  }
}

std::optional<Arrival> Traffic::next_of_any_kind() {
  const double due_s = std::min({next_s_, next_extra_s_, next_long_s_});
  if (due_s >= seconds(spec_.length)) {
    return std::nullopt;
  }
  const DetectorTime send = origin_ + from_seconds(due_s);
  if (due_s == next_long_s_ && spec_.mix == Mix::drifts) {
    return drift(send);
  }
  if (due_s == next_long_s_) {
    return spec_.mix == Mix::parts ? beam(send) : long_trigger(send);
  }
  if (due_s == next_extra_s_) {
    return extra_full_detector(send);
  }
  next_s_ = arrival_after(next_s_);
  Arrival next = of_mix(send);
  if (!spec_.is_mixed() && spec_.share_of_late() > 0) {
    move_back(next.decision, draw_delay());
  }
  return next;
}

/// Thinning: candidates come at the peak rate, and each is kept in proportion to the rate at its time.
double Traffic::arrival_after(double previous_s) {
  const double peak = spec_.peak_rate();
  const double own_peak = slice_.part ? peak * *slice_.part : peak / slice_.count;
  if (own_peak <= 0) {
    return seconds(spec_.length);
  }
  double time_s = previous_s;
  do {
    time_s += dice_.gap(own_peak);
  } while (time_s < seconds(spec_.length) && !dice_.chance(spec_.rate_at(from_seconds(time_s)) / peak));
  return time_s;
}

Duration Traffic::draw_length(Duration median) {
  return std::max(1ns, from_seconds(dice_.log_normal(seconds(median), window_sigma)));
}

Duration Traffic::draw_delay() {
  return dice_.chance(spec_.share_of_late()) ? dice_.up_to(spec_.longest_delay()) : 0s;
}

TimeRange Traffic::window_ending(DetectorTime end, Duration median) {
  return {end - draw_length(median), end};
}

Arrival Traffic::arrival(DetectorTime send, TriggerKind kind, TimeRange window, Selector selector) {
  const Duration before = window.size() / 5;
  return {send, kind,
          Decision{.key = fmt::format(FMT_COMPILE("{}-{}"), slice_.index, ++serial_),
                   .t = window.begin + before,
                   .before = before,
                   .after = window.size() - before,
                   .selector = std::move(selector)}};
}

/// The seconds from one extra full-detector trigger to the next.
double Traffic::extra_gap() {
  if (spec_.mix != Mix::clustered) {
    return dice_.gap(incast_hz);
  }
  const bool ends_cluster = dice_.chance(1 / mean_cluster_size);
  return dice_.gap(ends_cluster ? spec_.rate_hz * clustered_share / mean_cluster_size : within_cluster_hz);
}

Arrival Traffic::extra_full_detector(DetectorTime send) {
  next_extra_s_ += extra_gap();
  return arrival(send, TriggerKind::full_detector, window_ending(send, spec_.median_window()), AllModules{});
}

Arrival Traffic::long_trigger(DetectorTime send) {
  if (spec_.mix == Mix::incast) {
    next_long_s_ += long_trigger_period_s;
    return arrival(send, TriggerKind::full_detector, {send - long_trigger_window, send}, AllModules{});
  }
  Duration length = flood_slice;
  if (spec_.mix == Mix::flood) {
    const Duration next = send - origin_ + flood_slice;
    next_long_s_ =
        next <= spec_.overload_peak().end ? seconds(next) : std::numeric_limits<double>::infinity();
  } else {
    next_long_s_ += giant_period_s;
    length = spec_.mix == Mix::giants ? giant_window : dice_.within(tail_giant_windows);
  }
  return arrival(send, TriggerKind::giant, {send - length, send}, AllModules{});
}

Arrival Traffic::of_mix(DetectorTime send) {
  switch (spec_.mix) {
    case Mix::roaming:
      selectors_.shift_ranking(send - origin_);
      return hot(send);
    case Mix::hot:
    case Mix::bystanders:
      return hot(send);
    case Mix::overlap:
      selectors_.shift_ranking(send - origin_);
      return arrival(send, TriggerKind::small, chained_window(send), selectors_.neighbours());
    case Mix::bulk:
    case Mix::single:
      return arrival(send, TriggerKind::small, window_ending(send, spec_.median_window()), selectors_.one());
    case Mix::parts:
      return in_a_part(send);
    case Mix::gathered:
    case Mix::spanning:
      selectors_.shift_ranking(send - origin_);
      return arrival(send, TriggerKind::small, window_ending(send, spec_.median_window()),
                     spec_.mix == Mix::gathered ? selectors_.in_one_group() : selectors_.across_groups());
    default:
      return mixed(send);
  }
}

Arrival Traffic::mixed(DetectorTime send) {
  const TimeRange window = window_ending(send - draw_delay(), spec_.median_window());
  if (dice_.chance(spec_.full_detector_share)) {
    return arrival(send, TriggerKind::full_detector, window, AllModules{});
  }
  selectors_.shift_ranking(send - origin_);
  if (spec_.mix == Mix::tails && dice_.chance(long_window_share)) {
    const TimeRange longer{window.end - dice_.within(long_windows), window.end};
    return arrival(send, TriggerKind::long_window, longer, selectors_.any(longer));
  }
  return arrival(send, TriggerKind::small, window, selectors_.any(window));
}

Arrival Traffic::hot(DetectorTime send) {
  if (dice_.chance(bystander_share)) {
    return arrival(send, TriggerKind::bystander, window_ending(send, bystander_window),
                   selectors_.bystander());
  }
  return arrival(send, TriggerKind::small, window_ending(send, spec_.median_window()), selectors_.hot());
}

Arrival Traffic::in_a_part(DetectorTime send) {
  const auto* part = detector_parts.begin();
  for (double point = dice_.fraction(); part + 1 != detector_parts.end() && point >= part->trigger_share;
       ++part) {
    point -= part->trigger_share;
  }
  const TimeRange window =
      window_ending(send, from_seconds(seconds(spec_.median_window()) * part->window_factor));
  return arrival(send, TriggerKind::small, window, selectors_.within(part->modules));
}

Arrival Traffic::beam(DetectorTime send) {
  next_long_s_ += beam_period_s;
  Arrival spill = arrival(send, TriggerKind::beam, {send - beam_window, send}, AllModules{});
  spill.decision.type = "beam";
  return spill;
}

Arrival Traffic::drift(DetectorTime send) {
  const double soon_s = std::min(seconds(drift_windows.begin), 1 / drift_hz_);
  const double other_gap_s = (1 / drift_hz_ - followed_drift_share * soon_s / 2) / (1 - followed_drift_share);
  next_long_s_ += dice_.chance(followed_drift_share) ? dice_.fraction() * soon_s : dice_.gap(1 / other_gap_s);
  return arrival(send, TriggerKind::giant, {send - dice_.within(drift_windows), send}, AllModules{});
}

TimeRange Traffic::chained_window(DetectorTime send) {
  if (chain_.empty() || dice_.chance(1 / mean_chain_length)) {
    chain_ = window_ending(send, spec_.median_window());
    return chain_;
  }
  switch (dice_.between(0, 2)) {
    case 0: {  // Nested.
      const DetectorTime begin = chain_.begin + dice_.up_to(chain_.size() / 8);
      return {begin, chain_.end - dice_.up_to(chain_.size() / 8)};
    }
    case 1: {  // Staggered.
      const Duration length = draw_length(spec_.median_window());
      const DetectorTime end = std::min(send, chain_.end + dice_.up_to(length - 1ns));
      chain_ = {end - length, end};
      return chain_;
    }
    default:  // Identical.
      return chain_;
  }
}

}  // namespace pluck

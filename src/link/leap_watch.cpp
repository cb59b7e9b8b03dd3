#include "link/leap_watch.h"

#include <algorithm>

namespace pluck {
namespace {

/// What a link loses if its clock is stepped for good. It is less than the default `link_wait_s`.
constexpr Duration probation = 1s;
/// How much earlier than all before it a true packet may come.
constexpr Duration ordinary_jitter = 2ms;
/// The usual lead falls by one part in this many of the time that passes: twice as fast as NTP slews a clock.
constexpr int64_t drift_divisor = 1000;

}  // namespace

LeapWatch::Verdict LeapWatch::judge(const Packet& packet) {
  const Duration slack = slack_of(packet);
  const Duration silence = packet.at - trusted_at_;
  const bool is_on_probation = silence < probation + slack;
  if (leap_.is_certain()) {
    if (is_on_probation) {
      return judge_in_leap(packet);
    }
    leap_ = leap_before_ = {};
    trust(packet);
    return Verdict::new_time;
  }
  const bool knows_pace = usual_lead_ && trusted_at_ - watched_since_ >= ordinary_pause;
  const Duration earliness = knows_pace ? steady_lead(packet) - *usual_lead_ : 0ns;
  const bool is_early = !packet.in_sequence && earliness > slack;
  const bool goes_on_ahead = leap_.size > 0ns && leap_.goes_on_with(packet.range);
  if (is_on_probation && (goes_on_ahead || (is_early && packet.lead > slack))) {
    return doubt(packet, earliness);
  }
  leap_before_ = std::exchange(leap_, {});
  trust(packet);
  if (is_early && silence < ordinary_pause) {
    return Verdict::early;
  }
  const Duration length = length_of(packet);
  return knows_pace && 2 * length > ordinary_pause && std::chrono::abs(earliness) < length / 2
             ? Verdict::punctual
             : Verdict::plausible;
}

/// For a packet that is ahead, while too few have been to make a leap certain.
LeapWatch::Verdict LeapWatch::doubt(const Packet& packet, Duration earliness) {
  if (leap_.size <= 0ns || !leap_.goes_on_with(packet.range)) {
    leap_ = {.size = earliness};
  }
  leap_.end = packet.range.end;
  ++leap_.packets;
  return leap_.is_certain() || leap_.size > patience_ + slack_of(packet) ? Verdict::misstamped
                                                                         : Verdict::suspect;
}

/// A packet of the wrong clock that was overtaken jumps back as a return would, and one that follows a loss
/// jumps ahead. But the first stays alone, and the second comes no earlier than its fellows.
LeapWatch::Verdict LeapWatch::judge_in_leap(const Packet& packet) {
  const Duration jump = (packet.range.begin - leap_.end) * geometry_.sample_period;
  const bool is_ahead = leap_.size > 0ns;
  const bool goes_on = leap_.return_packets > 0 && packet.range.begin == leap_.return_end;
  if (!goes_on && (is_ahead ? jump > -leap_.size / 2 : jump < -leap_.size / 2)) {
    leap_.end = std::max(leap_.end, packet.range.end);
    leap_.return_packets = 0;
    return Verdict::misstamped;
  }
  leap_.return_packets = goes_on ? leap_.return_packets + 1 : 1;
  leap_.return_end = packet.range.end;
  const Duration earliness = usual_lead_ ? steady_lead(packet) - *usual_lead_ : 0ns;
  const bool is_in_time = earliness <= slack_of(packet) && (is_ahead || earliness > leap_.size / 2);
  if (leap_.return_packets <= ordinary_disorder || !is_in_time) {
    return Verdict::undecided;
  }
  leap_ = leap_before_ = {};
  trust(packet);
  return Verdict::returned;
}

void LeapWatch::contradicted(SampleRange range, SampleIndex front) {
  const bool goes_on = leap_before_.size < 0ns && leap_before_.goes_on_with(range);
  leap_ = goes_on ? leap_before_ : Leap{.size = (range.begin - front) * geometry_.sample_period};
  leap_.end = range.end;
  ++leap_.packets;
}

Duration LeapWatch::slack_of(const Packet& packet) const {
  return std::max(ordinary_jitter, ordinary_disorder * length_of(packet));
}

/// How far its end was ahead of the steady clock. Only differences of these mean anything.
Duration LeapWatch::steady_lead(const Packet& packet) const {
  return geometry_.time_of(packet.range.end).time_since_epoch() - packet.at.time_since_epoch();
}

void LeapWatch::trust(const Packet& packet) {
  if (usual_lead_) {
    *usual_lead_ -= (packet.at - trusted_at_) / drift_divisor;
  } else {
    watched_since_ = packet.at;
  }
  if (packet.in_sequence) {
    usual_lead_ = std::max(usual_lead_.value_or(Duration::min()), steady_lead(packet));
  }
  trusted_at_ = packet.at;
}

}  // namespace pluck

#include "link/leap_watch.h"

#include <algorithm>

namespace pluck {
namespace {

/// What a link loses if its clock is stepped for good. It is less than the default `link_wait_s`.
constexpr Duration probation = 1s;
/// How much earlier than all before it a true packet may come.
constexpr Duration ordinary_jitter = 2ms;

}  // namespace

LeapWatch::Verdict LeapWatch::judge(const Packet& packet) {
  const Duration slack = slack_of(packet);
  const Duration silence = packet.at - trusted_at_;
  const bool has_paused = packet.at - std::exchange(heard_at_, packet.at) > probation + slack;
  if (leap_.is_certain() && !has_paused) {
    if (packet.at - *leap_.shown_at < probation + slack) {
      return judge_in_leap(packet);
    }
    forget_leap();
    usual_lead_.set(steady_lead(packet));
    trust(packet);
    return Verdict::new_time;
  }
  if (has_paused) {
    forget_leap();  // A silence does not show that a clock has stayed at its new time.
  }
  if (leap_.goes_on_behind(packet.range)) {
    leap_.add(packet.range);
    return Verdict::misstamped;
  }
  const std::optional<Duration> usual = usual_lead_.value();
  const Duration earliness = usual ? steady_lead(packet) - *usual : 0ns;
  const bool is_early = !packet.in_sequence && earliness > slack;
  if ((leap_.size > 0ns && leap_.goes_on_with(packet.range)) || (is_early && packet.lead > slack)) {
    return doubt(packet, earliness);
  }
  leap_before_ = std::exchange(leap_, {});
  trust(packet);
  if (is_early && silence < ordinary_pause) {
    return Verdict::early;
  }
  const Duration length = length_of(packet);
  return usual && 2 * length > ordinary_pause && std::chrono::abs(earliness) < length / 2
             ? Verdict::punctual
             : Verdict::plausible;
}

/// For a packet that is ahead, while too few have been to make a leap certain.
LeapWatch::Verdict LeapWatch::doubt(const Packet& packet, Duration earliness) {
  if (leap_.size <= 0ns || !leap_.goes_on_with(packet.range)) {
    leap_ = {.size = earliness, .shown_at = packet.at};
  }
  leap_.add(packet.range);
  return leap_.is_certain() || leap_.size > patience_ + slack_of(packet) ? Verdict::misstamped
                                                                         : Verdict::suspect;
}

/// A packet of the wrong clock that was overtaken jumps back as a return would, and one that follows a loss
/// jumps ahead. But the first stays alone, and the second comes no earlier than its fellows.
LeapWatch::Verdict LeapWatch::judge_in_leap(const Packet& packet) {
  if (leap_.return_packets > 0 && packet.range.end == leap_.return_end) {
    return Verdict::undecided;  // A repeat.
  }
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
  const Duration earliness = steady_lead(packet) - usual_lead_.value().value_or(steady_lead(packet));
  const bool is_in_time = earliness <= slack_of(packet) && (is_ahead || earliness > leap_.size / 2);
  if (leap_.return_packets <= ordinary_disorder || !is_in_time) {
    return Verdict::undecided;
  }
  forget_leap();
  trust(packet);
  return Verdict::returned;
}

void LeapWatch::note_going_back(SampleRange range, SampleIndex front, bool contradicts) {
  if (leap_before_.size < 0ns && leap_before_.goes_on_with(range)) {
    leap_ = leap_before_;
  } else if (contradicts || !leap_before_.shown_at) {
    leap_ = {.size = (range.begin - front) * geometry_.sample_period, .front = front};
  } else {
    note_repeat();  // A straggler tells nothing either.
    return;
  }
  leap_.add(range);
  if (contradicts && !leap_.shown_at) {
    leap_.shown_at = heard_at_;
  }
}

Duration LeapWatch::slack_of(const Packet& packet) const {
  return std::max(ordinary_jitter, ordinary_disorder * length_of(packet));
}

/// How far its end was ahead of the steady clock. Only differences of these mean anything.
Duration LeapWatch::steady_lead(const Packet& packet) const {
  return geometry_.time_of(packet.range.end).time_since_epoch() - packet.at.time_since_epoch();
}

void LeapWatch::trust(const Packet& packet) {
  if (packet.in_sequence) {
    usual_lead_.note(steady_lead(packet), packet.at, ordinary_pause);
  }
  trusted_at_ = packet.at;
}

}  // namespace pluck

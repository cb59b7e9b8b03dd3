#include "ring/leap_watch.h"

#include <algorithm>

namespace pluck {
namespace {

/// How much earlier than all before it a true packet may come.
constexpr Duration ordinary_jitter = 2ms;
/// A skip is under suspicion for once to twice this long.
constexpr Duration skip_memory = 1s;
/// The pace from before a delay is remembered for once to twice this long.
constexpr Duration delay_memory = 30s;
/// No network lets packets overtake a run of others by more.
constexpr Duration longest_reordering = 1s;

/// A true packet may be sent as soon as its last sample is taken, which is a whole sample before its end.
bool is_ahead_of_host(const LeapWatch::Packet& packet, Duration slack, const Geometry& geometry) {
  return packet.lead > std::max(slack, geometry.sample_period);
}

}  // namespace

LeapWatch::LeapWatch(const Geometry& geometry, std::optional<Duration> patience, SharedWord* kept)
    : geometry_(geometry),
      patience_(patience.value_or(0ns)),
      disorder_(patience ? ordinary_disorder : 0),
      usual_lead_(kept),
      best_lead_(nullptr, delay_memory),
      probation_(geometry.sample_period, disorder_ + 1) {}

LeapWatch::Verdict LeapWatch::judge(const Packet& packet) {
  out_of_reach_ = {};
  end_interlude(packet);
  const Verdict verdict = usual_lead_.is_left() ? judge_on_probation(packet) : judge_unsuspected(packet);
  latest_ = packet;
  return verdict;
}

/// If the link goes on where it was and no later, the packets in between took none of its time. They were
/// only late, and its clock has not been away.
void LeapWatch::end_interlude(const Packet& packet) {
  const std::optional<Interlude> interlude = std::exchange(interlude_, std::nullopt);
  if (interlude && packet.in_sequence && steady_lead(packet) >= steady_lead(trusted_) - slack_of(packet)) {
    usual_lead_.set(usual_lead_.value());
    best_lead_.set(interlude->best);
    skip_ = interlude->skip;
  }
}

LeapWatch::Verdict LeapWatch::judge_unsuspected(const Packet& packet) {
  const Duration slack = slack_of(packet);
  const Duration silence = packet.at - trusted_.at;
  const std::optional<Duration> usual = usual_lead_.value();
  const Duration earliness = earliness_of(packet, usual);
  if (leap_.goes_on_behind(packet.range)) {
    leap_.add(packet.range);
    if (is_certain()) {
      begin_probation();
    }
    return Verdict::misstamped;
  }
  const bool is_early = !packet.in_sequence && earliness > slack;
  const bool is_doubtful =
      leap_.goes_on_ahead(packet.range) || (is_early && is_ahead_of_host(packet, slack, geometry_));
  if (is_doubtful && !ends_a_delay(packet, earliness)) {
    return doubt(packet, earliness);
  }
  // Losses have left too few contradictions, but the link goes on from them, and is late.
  const bool stays_behind =
      leap_.is_shown && leap_.size < 0ns && leap_.goes_on_with(packet.range) && earliness < -slack;
  if (stays_behind || shows_hidden_leap(packet)) {
    begin_probation();
    return judge_on_probation(packet);
  }
  note_skip(packet, is_early);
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

/// Whether the link has only come back to the pace that it had before a delay, by overtaking other packets.
bool LeapWatch::ends_a_delay(const Packet& packet, Duration earliness) const {
  const Leap leap = leap_.goes_on_ahead(packet.range) ? leap_ : Leap{};
  const std::optional<Duration> usual = usual_lead_.value();
  const std::optional<Duration> best = best_lead_.value();
  const bool is_near = (packet.range.begin - trusted_.range.end) * geometry_.sample_period <= patience_;
  return is_near && usual && best && packet.at >= best_is_sure_at_ &&
         *usual + std::max(leap.size, earliness) - *best <= slack_of(packet);
}

/// For a packet that is ahead, while too few have been to make a leap certain.
LeapWatch::Verdict LeapWatch::doubt(const Packet& packet, Duration earliness) {
  if (!leap_.goes_on_ahead(packet.range)) {
    leap_ = {.size = earliness, .is_shown = true};
  }
  leap_.add(packet.range);
  if (!is_certain()) {
    const bool link_is_ahead = packet.lead > earliness;
    if (leap_.size > patience_ + slack_of(packet)) {
      return Verdict::misstamped;
    }
    return link_is_ahead ? Verdict::suspect : Verdict::unlikely;
  }
  // The packet at hand may be a delayed one.
  const Duration size = leap_.size;
  begin_probation();
  probation_.note_leap({packet.range, std::max(size, earliness), slack_of(packet)});
  return Verdict::misstamped;
}

/// A loss after which the link is later may have hidden a step back. Packets that were only overtaken are no
/// loss.
void LeapWatch::review_best_lead(const Packet& packet) {
  const SampleIndex begin = packet.range.begin;
  if (begin > furthest_ && steady_lead(packet) < steady_lead(trusted_) - slack_of(packet)) {
    late_skips_.add({begin - 1, begin});
  }
  late_skips_.remove(packet.range);
  if (!late_skips_.empty() &&
      (begin - late_skips_.ranges.front().begin) * geometry_.sample_period > patience_) {
    forget_best_lead();
  }
}

void LeapWatch::forget_best_lead() {
  best_lead_.set(std::nullopt);
  skip_.best.reset();
  late_skips_ = {};
}

void LeapWatch::note_skip(const Packet& packet, bool is_early) {
  const Duration skipped = (packet.range.begin - trusted_.range.end) * geometry_.sample_period;
  const bool skips = trusted_.range.empty() || (!packet.in_sequence && skipped > slack_of(packet));
  review_best_lead(packet);
  if (is_early) {
    // It may go as far as its host.
    skip_ = {steady_lead(packet) - std::min(packet.lead, 0ns), packet.at, best_lead_.value()};
  } else if (skips && (!skip_.usual || packet.at - skip_.at > skip_memory)) {
    skip_ = {usual_lead_.value(), packet.at, best_lead_.value()};
  }
}

/// The packets since the skip have raised the usual lead step by step, so that is undone.
bool LeapWatch::shows_hidden_leap(const Packet& packet) {
  const Duration slack = slack_of(packet);
  if (!is_ahead_of_host(packet, slack, geometry_) || packet.at - skip_.at > 2 * skip_memory ||
      earliness_of(packet, skip_.usual) <= slack ||
      (skip_.best && earliness_of(packet, skip_.best) <= slack)) {
    return false;
  }
  usual_lead_.set(skip_.usual);
  return true;
}

void LeapWatch::begin_probation() {
  const bool went_back = leap_.is_shown && leap_.size < 0ns;
  // A clock that stays behind would reach a delayed pace too, when the delay ends. And while the delay may be
  // changing, no pace shows a return.
  if (const std::optional<Duration> usual = usual_lead_.value();
      went_back && usual && best_lead_.value() > *usual + slack_of(latest_)) {
    usual_lead_.set(best_lead_.value());
    may_return_at_ = latest_.at + Probation::length;
  }
  usual_lead_.leave(steady_lead(latest_), went_back);
  forget_best_lead();
  probation_.interrupt();
  if (went_back) {
    probation_.note_step_back(std::min(-leap_.size, leap_.step_back), leap_.end, leap_.was_late);
  }
  interlude_.reset();
  leap_ = leap_before_ = {};
  skip_ = {};
}

LeapWatch::Verdict LeapWatch::judge_on_probation(const Packet& packet) {
  const Duration slack = slack_of(packet);
  if (packet.at - latest_.at > Probation::length + slack) {
    probation_.interrupt();
  }
  // Only an earlier process knew the step's size, and so could tell a return from the end of a delay.
  if (latest_.range.empty() && usual_lead_.is_left_by_a_step_back()) {
    may_return_at_ = never;
    usual_lead_.set(usual_lead_.value(),
                    true);  // Or writers that each last under a second would never be believed.
  }
  const Duration earliness = earliness_of(packet, usual_lead_.value());
  const Probation::Verdict verdict =
      probation_.judge({packet.range, earliness, slack}, packet.at >= may_return_at_);
  if (verdict == Probation::Verdict::misstamped || verdict == Probation::Verdict::undecided) {
    return verdict == Probation::Verdict::undecided ? Verdict::undecided : Verdict::misstamped;
  }
  may_return_at_ = {};
  const bool has_returned = verdict == Probation::Verdict::returned;
  usual_lead_.set(has_returned ? usual_lead_.value() : steady_lead(packet));
  best_lead_.set(has_returned ? usual_lead_.value()
                              : steady_lead(packet) - earliness + probation_.best_earliness());
  // The packet at hand may have waited in its burst, and those that do not wait show no hidden leap.
  const Duration waited = std::max(probation_.usual_earliness() - earliness, 0ns);
  skip_ = {has_returned ? usual_lead_.value() : steady_lead(packet) + waited, packet.at, best_lead_.value()};
  // What the probation took for a delay may have been a step back that a loss hid.
  best_is_sure_at_ = has_returned ? best_is_sure_at_ : packet.at + 2 * delay_memory;
  trusted_ = packet;
  furthest_before_ = packet.range.begin;
  furthest_ = packet.range.end;
  return has_returned ? Verdict::returned : Verdict::new_time;
}

/// However long packets that are out of reach last, they serve no probation.
bool LeapWatch::shows_far_leap(SampleRange range) {
  out_of_reach_.add(range);
  return out_of_reach_.packets > disorder_ && usual_lead_.value();
}

bool LeapWatch::note_if_too_late(SampleRange range, SampleIndex front, const Ring& ring) {
  if (range.end >= front || (front - range.end) * geometry_.sample_period <= longest_reordering ||
      ring.has(range.begin)) {
    return false;
  }
  if (shows_far_leap(range)) {
    const bool is_calm = !usual_lead_.is_left() && leap_.packets == 0 && late_skips_.empty();
    const auto interlude = is_calm ? Interlude{best_lead_.value(), skip_} : interlude_;
    begin_probation();
    interlude_ = interlude;
  }
  return true;
}

void LeapWatch::note_too_early(SampleRange range, Instant at) {
  range = range & SampleRange{SampleIndex{0}, geometry_.sample_from(end_of_time)};
  if (shows_far_leap(range)) {
    begin_probation();
    if (!range.empty()) {
      latest_ = {.range = range, .at = at};
      probation_.note_leap({range, earliness_of(latest_, usual_lead_.value()), slack_of(latest_)});
    }
  }
}

void LeapWatch::note_going_back(SampleRange range, SampleIndex front, bool contradicts) {
  if (leap_before_.size < 0ns && leap_before_.goes_on_with(range)) {
    leap_ = leap_before_;
  } else if (contradicts || !leap_before_.is_shown) {
    const bool has_stepped = furthest_before_ >= range.end;
    // A piece of a backlog gains its own length, which can hide all that the step has cost.
    const bool may_be_late =
        disorder_ == 0 || earliness_of(latest_, usual_lead_.value()) < -slack_of(latest_);
    leap_ = {.size = (range.begin - front) * geometry_.sample_period,
             .front = front,
             .step_back = has_stepped ? (furthest_before_ - range.begin) * geometry_.sample_period : 0ns,
             .was_late = may_be_late};
  } else {
    note_repeat();  // A straggler tells nothing either.
    return;
  }
  leap_.add(range);
  leap_.is_shown = leap_.is_shown || contradicts;
  if (is_certain()) {
    begin_probation();
  }
}

/// On a path that reorders, the packets in sequence are the late ones, and the first watch has too few of
/// them to show the link's pace.
void LeapWatch::note_confirmed(SampleRange range, Instant at) {
  PLUCK_CHECK(!knows_pace());
  const Duration lead = steady_lead({.range = range, .at = at});
  usual_lead_.note(lead, at, ordinary_pause);
  best_lead_.note(lead, at, ordinary_pause);
}

void LeapWatch::note_new_sender() {
  forget_best_lead();
  interlude_.reset();
  leap_ = leap_before_ = {};
  probation_.interrupt();
}

void LeapWatch::forget_all() {
  leap_ = leap_before_ = {};
  skip_ = {};
  interlude_.reset();
  furthest_ = furthest_before_ = {};
  usual_lead_.set(std::nullopt);
  forget_best_lead();
}

Duration LeapWatch::slack_of(const Packet& packet) const {
  return std::max(ordinary_jitter, disorder_ * length_of(packet));
}

Duration LeapWatch::earliness_of(const Packet& packet, std::optional<Duration> usual) const {
  return usual ? steady_lead(packet) - *usual : 0ns;
}

/// How far its end was ahead of the steady clock. Only differences of these mean anything.
Duration LeapWatch::steady_lead(const Packet& packet) const {
  return geometry_.time_of(packet.range.end).time_since_epoch() - packet.at.time_since_epoch();
}

/// Until the usual lead is known, nothing has told a few strays from true packets. But on a path that
/// reorders, long runs are rare and late, and must not alone set the pace.
bool LeapWatch::may_be_stray(const Packet& packet) {
  if (usual_lead_.value()) {
    passed_over_ = 0;
    return false;
  }
  if (trusted_in_sequence_ > disorder_ || !is_ahead_of_host(packet, slack_of(packet), geometry_)) {
    return false;
  }
  return ++passed_over_ <= 2 * disorder_ || !run_began_near_;
}

void LeapWatch::trust(const Packet& packet) {
  trusted_in_sequence_ = packet.in_sequence ? trusted_in_sequence_ + 1 : 0;
  if (!packet.in_sequence) {
    run_began_near_ = (packet.range.begin - trusted_.range.end) * geometry_.sample_period <= patience_;
  } else if (!may_be_stray(packet)) {
    usual_lead_.note(steady_lead(packet), packet.at, ordinary_pause);
    best_lead_.note(steady_lead(packet), packet.at, ordinary_pause);
  }
  trusted_ = packet;
  furthest_before_ = std::exchange(furthest_, std::max(furthest_, packet.range.end));
}

}  // namespace pluck

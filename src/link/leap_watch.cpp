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
  const Duration slack = std::max(ordinary_jitter, ordinary_disorder * packet.length);
  const Duration silence = packet.at - trusted_at_;
  const bool is_early = !packet.in_sequence && usual_lead_ &&
                        trusted_at_ - watched_since_ >= ordinary_pause && packet.lead > *usual_lead_ + slack;
  if (silence < probation + slack && (follows_leap(packet) || (is_early && packet.lead > slack))) {
    has_leapt_ = true;
    doubted_end_ = packet.range.end;
    return Verdict::misstamped;
  }
  has_leapt_ = false;
  run_before_ = packet.range.begin == doubted_end_ ? run_ : 0;
  run_ = 0;
  trust(packet);
  return is_early && silence < ordinary_pause ? Verdict::early : Verdict::plausible;
}

void LeapWatch::contradicted(SampleRange range) {
  run_ = run_before_ + 1;
  doubted_end_ = range.end;
  has_leapt_ = run_ == ordinary_disorder + 1;  // A longer run has had its probation.
}

/// It allows for a packet or two that are lost or swapped. The return from a leap is further than that.
bool LeapWatch::follows_leap(const Packet& packet) const {
  return has_leapt_ && std::abs(packet.range.begin - doubted_end_) < ordinary_disorder * packet.range.size();
}

void LeapWatch::trust(const Packet& packet) {
  if (usual_lead_) {
    *usual_lead_ -= (packet.at - trusted_at_) / drift_divisor;
  } else {
    watched_since_ = packet.at;
  }
  if (packet.in_sequence) {
    usual_lead_ = std::max(usual_lead_.value_or(packet.lead), packet.lead);
  }
  trusted_at_ = packet.at;
}

}  // namespace pluck

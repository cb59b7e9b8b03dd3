#include "ring/link_clock.h"

#include <absl/numeric/int128.h>

namespace pluck {
namespace {

/// Nearer to the host's clock than this, all offsets are equally good.
constexpr Duration slack = 2ms;
/// A board's crystal may be slower than its host's by one part in this many.
constexpr int64_t drift = 10'000;
constexpr size_t most_overtaken = 256;
constexpr Duration longest = end_of_time.time_since_epoch();

/// Paces are measured against this, so that an old one sinks and cannot outrun its board.
Duration slow_clock(Instant steady) {
  return steady.time_since_epoch() - steady.time_since_epoch() / drift;
}

void store(SharedWord& word, int64_t value) {
  word.store(value, std::memory_order_release);
}

void raise(SharedWord& word, int64_t value) {
  store(word, std::max(word.load(), value));
}

}  // namespace

LinkClock::LinkClock(const RingLayout& layout, Memory memory, size_t index)
    : state_(&layout.clocks.in(memory)[index]),
      period_(layout.geometry.sample_period),
      clock_offset_(layout.clock_offset),
      trustable_(layout.trustable),
      end_(layout.geometry.sample_from(end_of_time).value - 1),
      proof_((link_clock_proof + period_ - 1ns) / period_),
      is_simulated_(layout.is_simulated) {}

LinkClock::Judgement LinkClock::judge(SampleRange range, SampleCount count, HostTime now, Duration queued) {
  heed_operator(now.steady);
  if (range.begin.value < 0 || range.end.value > end_) {
    const Duration time = range.begin.value < 0 ? 0ns : longest;
    return {Verdict::misstamped, Doubt::out_of_reach, time - (now.clock + clock_offset_).time_since_epoch()};
  }
  if (count.count > static_cast<uint64_t>(end_ - range.size())) {
    return {Verdict::misstamped, Doubt::unsteady};
  }
  const auto first = static_cast<int64_t>(count.count);
  const Range<int64_t> counts{first, first + range.size()};
  const Piece piece{count.boot, range.begin.value - first, counts,
                    (counts.end - 1) * period_ - slow_clock(now.steady)};
  const auto dropped = [&](Verdict verdict, Doubt doubt) {
    return Judgement{verdict, doubt, lead_of(piece.offset, piece.pace, now)};
  };

  Track& track = trusted();
  const bool is_trusted = has(track, piece);
  if (!is_trusted && is_vouched_for(piece, now)) {
    return judge_vouched(piece, now);
  }
  if (has_passed(count, range.size())) {
    return is_trusted ? Judgement{Verdict::repeated} : dropped(Verdict::superseded, Doubt::count_went_back);
  }
  vote(piece);
  if (!is_trusted) {
    return judge_rival(piece, now, queued);
  }
  if (DetectorTime{(range.end.value - 1) * period_} >= limit(now) - queued) {
    const Duration lead = lead_of(piece.offset, piece.pace, now) + queued;
    if (!is_vouched_for(piece, now) || used_word_ == state_->heeded) {
      return {Verdict::early, Doubt::out_of_reach, lead};
    }
    allow_lead(lead, now);
  }
  raise(track.pace_ns, piece.pace.count());
  return {};
}

void LinkClock::heed_operator(Instant now) {
  if (const int64_t until = state_->trust_until; until != state_->heeded) [[unlikely]] {
    if (now < Instant{Duration{until}}) {
      store(state_->votes, 0);
    }
    store(state_->heeded, until);
  }
}

bool LinkClock::is_vouched_for(const Piece& piece, HostTime now) const {
  return now.steady < Instant{Duration{state_->heeded}} && piece.offset == state_->vouched_offset &&
         trustable_.contains(lead_of(piece.offset, piece.pace, now));
}

/// The trusted track stays until the proof is over, or any other offset would pass for that of a first boot.
/// Then it is forgotten, since the count may have begun again.
LinkClock::Judgement LinkClock::judge_vouched(const Piece& piece, HostTime now) {
  vote(piece);
  if (!has(rival(), piece) || votes() < proof_) {
    return {Verdict::unproven, Doubt::unsteady, lead_of(piece.offset, piece.pace, now)};
  }
  store(trusted().is_set, 0);
  return {Verdict::proven};
}

void LinkClock::allow_lead(Duration lead, HostTime now) {
  store(state_->skew_ns, (now.skew() + clock_offset_ + lead).count());
  used_word_ = state_->heeded;
}

void LinkClock::vote(const Piece& piece) {
  Track& track = rival();
  if (!has(track, piece)) {
    // A simulated link has its time from the host, so a new boot of it has nothing to prove.
    const bool needs_no_proof = is_simulated_ && is_new_boot(piece.boot);
    store(state_->votes, needs_no_proof ? proof_ : std::max<int64_t>(votes() - piece.counts.size(), 0));
    if (has(trusted(), piece) || (votes() > 0 && !needs_no_proof)) {
      return;
    }
    store(track.is_set, 0);
    store(track.boot, static_cast<int64_t>(piece.boot));
    store(track.offset, piece.offset);
    store(track.pace_ns, piece.pace.count());
    store(track.next, piece.counts.begin);
    store(track.is_set, 1);
    overtaken_ = {{{-1, piece.counts.begin}}};
  }
  raise(track.pace_ns, piece.pace.count());
  if (piece.counts.begin >= track.next) {
    overtaken_.add({track.next, piece.counts.begin});
    store(track.next, piece.counts.end);
  } else if (!(RangeSet<int64_t>{{piece.counts}} - overtaken_).empty()) {
    return;
  }
  overtaken_.remove(piece.counts);
  if (overtaken_.ranges.size() > most_overtaken) {
    overtaken_.ranges.erase(overtaken_.ranges.begin());
  }
  store(state_->votes, std::min(votes() + piece.counts.size(), proof_));
}

LinkClock::Judgement LinkClock::judge_rival(const Piece& piece, HostTime now, Duration queued) const {
  const bool is_rival = has(rival(), piece);
  const bool is_new = is_new_boot(piece.boot);
  // A new boot is no less ahead for having waited in the kernel. That wait is not sure enough to be
  // remembered.
  const Duration own_pace = piece.pace + (is_new ? queued : 0ns);
  const Duration pace = is_rival ? std::max(own_pace, Duration{rival().pace_ns}) : own_pace;
  const Duration lead = lead_of(piece.offset, pace, now);
  if (!is_credible(piece, is_new ? pace : std::max(pace, Duration{trusted().pace_ns}), now)) {
    return {Verdict::misstamped, is_new ? Doubt::out_of_reach : Doubt::stepped, lead};
  }
  if (is_rival && votes() >= proof_) {
    return {Verdict::proven};
  }
  return {is_new ? Verdict::unproven : Verdict::misstamped, Doubt::unsteady, lead};
}

bool LinkClock::is_credible(const Piece& piece, Duration pace, HostTime now) const {
  const Duration lead = lead_of(piece.offset, pace, now);
  if (is_new_boot(piece.boot)) {
    return trustable_.begin <= lead && lead < max_link_clock_lead;
  }
  const Duration distance = std::chrono::abs(lead);
  const bool is_nearer = distance < std::chrono::abs(lead_of(trusted().offset, pace, now));
  return distance < max_link_clock_lead && (is_nearer || distance <= slack);
}

/// One store makes the rival the trusted track.
void LinkClock::believe(SampleIndex first, HostTime now) {
  Track& track = rival();
  PLUCK_CHECK(track.is_set != 0);
  if (!is_new_boot(boot_of(track))) {
    raise(track.pace_ns, trusted().pace_ns);
  }
  const Duration lead = lead_of(track.offset, Duration{track.pace_ns}, now);
  store(track.next, first.value - track.offset);
  allow_lead(lead < max_link_clock_lead ? 0ns : lead, now);
  store(state_->votes, 0);
  store(state_->trusted, ~state_->trusted & 1);
  store(rival().is_set, 0);
}

void LinkClock::forget() {
  store(state_->votes, 0);
  store(rival().is_set, 0);
  store(trusted().is_set, 0);
}

void LinkClock::pass(SampleIndex end) {
  raise(trusted().next, end.value - bounded(trusted().offset));
}

bool LinkClock::has_passed(SampleCount count, int64_t samples) const {
  const auto next = static_cast<uint64_t>(trusted().next.load());
  return trusted().is_set != 0 &&
         std::pair(count.boot, count.count + samples) <= std::pair(boot_of(trusted()), next);
}

DetectorTime LinkClock::limit(HostTime now) const {
  const Duration skew = std::max(now.skew() + clock_offset_, std::min(Duration{state_->skew_ns}, longest));
  return std::min(DetectorTime{now.steady.time_since_epoch() + skew + max_link_clock_lead}, end_of_time);
}

uint64_t LinkClock::next_boot() const {
  return std::max(boot_of(trusted()), boot_of(rival())) + 1;
}

bool LinkClock::has(const Track& track, const Piece& piece) {
  return track.is_set != 0 && boot_of(track) == piece.boot && track.offset == piece.offset;
}

Duration LinkClock::lead_of(int64_t offset, Duration pace, HostTime now) const {
  const absl::int128 link =
      absl::int128(offset) * period_.count() + pace.count() + slow_clock(now.steady).count();
  const absl::int128 lead = link - (now.clock + clock_offset_).time_since_epoch().count();
  return Duration{static_cast<int64_t>(std::clamp<absl::int128>(lead, -longest.count(), longest.count()))};
}

}  // namespace pluck

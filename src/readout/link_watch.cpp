#include "readout/link_watch.h"

#include "ring/ring_writer.h"

namespace pluck {
namespace {

/// A link that stays further behind is late. Triggers on it cannot be saved in the promised time.
constexpr Duration notable_lag = 500ms;
/// A link counts as skipping for this long after a loss. The leader has a node look more often.
constexpr Duration after_a_loss = 300ms;
/// A leader logs such a gap at once and in its true place, so it does no harm if the next one logs it too.
constexpr Duration long_gap = 100ms;
/// A leader that still asks this long after a gap has committed it, or has logged nothing since.
constexpr Duration long_gap_memory = 60s;
/// No chance loss of packets is so long, so the module's other links most likely have the same gap.
constexpr Duration shared_gap = 10ms;
constexpr Duration retelling_time = 1s;

/// A few probes are enough: where nearly all samples are missing, one gap is a good description.
bool has_some(const Ring& ring, SampleRange range) {
  constexpr int64_t probes = 16;
  for (int64_t probe = 0; probe < probes && !range.empty(); ++probe) {
    if (ring.has(range.begin + range.size() / probes * probe)) {
      return true;
    }
  }
  return false;
}

/// Where the gap that ends at `end` begins, but no earlier than the frame of its last sample.
SampleIndex start_of_gap(const Ring& ring, SampleIndex end) {
  const SampleIndex first = start_of_frame(end - 1);
  return first + std::bit_width(ring.samples_in(frame_of(first)) & bits_of({first, end}));
}

/// How many samples are missing at the end of the range, which is widened to whole frames.
uint64_t last_gap(const Ring& ring, SampleRange range) {
  SampleIndex begin = range.end;
  while (begin > std::max(range.begin, SampleIndex{0})) {
    const SampleIndex earlier = start_of_gap(ring, begin);
    if (std::exchange(begin, earlier) == earlier) {
      break;
    }
  }
  return range.end - begin;
}

/// The gaps that have the last `count` missing samples before `end`. If they are too many, or too far apart,
/// only those of at least `long_samples`, which other links may share.
std::vector<SampleRange> last_gaps(const Ring& ring, SampleIndex end, int64_t count, int64_t long_samples) {
  int64_t steps_left = 16384;  // Beside the frames that are missing whole.
  std::vector<SampleRange> gaps;
  const SampleIndex earliest = std::max(SampleIndex{0}, end - ring.slots() * frame_samples);
  const size_t most_gaps = count < long_samples ? max_told_gaps : SIZE_MAX;
  while (count > 0 && end > earliest && steps_left > 0 && gaps.size() <= most_gaps) {
    const SampleIndex first = start_of_frame(end - 1);
    const SampleIndex begin = start_of_gap(ring, end);
    const SampleRange gap{std::max(begin, end - count), end};
    if (!gaps.empty() && gaps.back().begin == gap.end) {
      gaps.back().begin = gap.begin;
    } else if (!gap.empty()) {
      gaps.push_back(gap);
    }
    steps_left -= gap.size() < frame_samples ? 1 : 0;
    count -= gap.size();
    end = first + std::bit_width(bits_of({first, begin}) & ~ring.samples_in(frame_of(first)));
  }
  if (count > 0 || gaps.size() > max_told_gaps) {
    std::erase_if(gaps, [&](SampleRange gap) { return gap.size() < long_samples; });
    gaps.resize(std::min(gaps.size(), max_told_gaps));
  }
  std::ranges::reverse(gaps);
  return gaps;
}

}  // namespace

void LinkWatch::Rise::observe(uint64_t count, Instant last_look, Instant now) {
  if (std::exchange(count_, count).value_or(count) != count) {
    if (!is_rising(last_look)) {
      began_ = last_look;
    }
    rose_at_ = now;
  }
}

bool LinkWatch::Rise::is_rising(Instant now) const {
  return rose_at_ && now - *rose_at_ < longest_rest_;
}

// A link that is not stalled sends at least twice in `link_wait`.
LinkWatch::LinkWatch(const Config& config, Range<Duration> trustable)
    : geometry_(config.detector),
      buffer_(config.buffer),
      link_wait_(config.link_wait),
      longest_lag_(config.longest_lag()),
      trustable_(trustable),
      early_(link_wait_ / 2),
      dropped_(link_wait_ / 2),
      lost_(after_a_loss) {}

void LinkWatch::observe(const Ring& ring, Instant now, DetectorTime clock) {
  const SampleIndex written = ring.written();
  const Duration watched = std::min(now - last_look_, 2 * look_interval());
  const Duration overdue = clock - geometry_.time_of(written);
  const Duration lag_by_steady_clock =
      (written == written_ ? real_lag_ : std::max(overdue_, 0ns)) + (now - last_look_);
  const Duration all_along = std::min(overdue, std::exchange(overdue_, overdue));
  note_start(ring, written, now, clock);
  const LinkHealth& health = ring.health();
  dropped_.observe(health.samples_out_of_time.value(), last_look_, now);
  note_wait_for_used_times(written, now, clock);
  const bool has_moved = std::exchange(written_, written) != written;
  silent_for_ = has_moved ? 0ns : silent_for_ + watched;
  behind_for_ = all_along > notable_lag && !is_stalled() ? behind_for_ + watched : 0ns;
  far_behind_for_ = all_along > longest_lag_ ? far_behind_for_ + watched : 0ns;

  early_.observe(health[LinkCount::samples_early].value(), last_look_, now);
  const uint64_t skipped = without_leaps(health[LinkCount::samples_lost].value(), now - last_look_);
  losses_.end = skipped + missed_start_.size() + waited_;
  lost_until_ = std::clamp(std::max({SampleIndex{health.lost_until.load(std::memory_order_relaxed)},
                                     missed_start_.end, waited_until_}),
                           SampleIndex{0}, std::max(written, SampleIndex{0}));
  if (!told_losses_ || losses_.end < *told_losses_) {
    // An earlier process may have died before it could tell of the latest gap. A longer one was a stall.
    const SampleIndex earliest = written - std::min(2 * link_wait_, buffer_) / geometry_.sample_period;
    told_losses_ = losses_.begin =
        losses_.end - std::min(losses_.end, last_gap(ring, {earliest, lost_until_}));
  }
  lost_.observe(skipped, last_look_, now);
  real_lag_ = std::clamp(std::min(overdue, lag_by_steady_clock), 0ns, longest_lag_);
  if (has_moved) {
    // Earlier rings have answered for the time before these.
    reported_until_ = std::max({reported_until_, now - real_lag_, empty_since_.value_or(Instant::min())});
  }
  const auto untold =
      static_cast<int64_t>(std::min<uint64_t>(losses_.end - *told_losses_, lost_until_.value));
  is_scattered_ = !has_untold_wait_ && has_some(ring, {lost_until_ - untold, lost_until_});
  dropped_offset_ = health.dropped_offset();
  dropped_count_offset_ = health.dropped_count_offset.load(std::memory_order_relaxed);
  const Doubt doubt = dropped_.is_rising(now) && !has_moved ? health.doubt() : Doubt::none;
  doubt_lasted_ = std::exchange(doubt_, doubt) == doubt ? doubt_lasted_ + watched : 0ns;
  last_look_ = now;

  if (is_stalled() || is_too_far_behind()) {
    // If the host's clock has gone back, the samples that were missed are still due by the steady clock.
    given_up_ = geometry_.sample_from(std::max(clock, geometry_.time_of(written) + silent_for_));
  } else {
    given_up_ = {};
  }
}

/// A new ring counts nothing before its first sample as lost, yet the node answered all that time. A wait
/// that a leader knows as a stall needs no second report. An earlier process may have begun the wait, and may
/// even have seen its end.
void LinkWatch::note_start(const Ring& ring, SampleIndex written, Instant now, DetectorTime clock) {
  if (written_ < SampleIndex{0}) {
    empty_since_ = std::clamp(ring.served_since(), now - longest_lag_ - link_wait_, now);
  }
  if (written == SampleIndex{0}) {
    empty_since_ = empty_since_.value_or(now);
  } else if (const std::optional<Instant> since = std::exchange(empty_since_, {});
             since && !has_told_of_stall_) {
    const SampleIndex started = std::min(ring.started(), geometry_.sample_from(clock));
    if (const SampleIndex awaited = geometry_.sample_from(clock - (now - *since)); awaited < started) {
      missed_start_ = {awaited, started};
    }
  }
}

/// A link that has gone back with its host's clock has its samples dropped until it reaches new timestamps.
/// The ring has no gap for that time, but the run is longer by it.
void LinkWatch::note_wait_for_used_times(SampleIndex written, Instant now, DetectorTime clock) {
  if (written == written_) {
    return;
  }
  const Duration overdue = std::max(clock - geometry_.time_of(written), 0ns);
  const Duration fell_behind = std::max(overdue - std::exchange(overdue_at_move_, overdue), 0ns);
  const Duration elapsed = now - std::exchange(moved_at_, now);
  const Duration wait = elapsed - (written - written_) * geometry_.sample_period - fell_behind;
  if (written_ > SampleIndex{0} && written > written_ && wait > usual_link_lag && dropped_.is_rising(now) &&
      !has_told_of_stall_) {
    waited_ += wait / geometry_.sample_period;
    waited_until_ = written_;
    has_untold_wait_ = true;
  }
}

/// A clock that leaps ahead passes over timestamps, and the ring counts them as lost. But a link can only
/// have missed the time since the last look, and what it was behind by then. If that was more than the
/// longest lag, it has been reported as stalled or wrong.
uint64_t LinkWatch::without_leaps(uint64_t lost, Duration since_last_look) {
  const uint64_t before = std::exchange(ring_lost_, lost).value_or(lost);
  if (lost < before) {
    leapt_ = 0;
  } else if (lost > before) {
    const auto most =
        static_cast<uint64_t>((real_lag_ + since_last_look + max_link_clock_lead) / geometry_.sample_period);
    leapt_ += lost - before - std::min(lost - before, most + 1);
  }
  return lost - leapt_;
}

/// A new leader must not count again what its predecessor has, nor miss what was lost while nobody led.
void LinkWatch::note_telling(const Ring& ring, Epoch leader) {
  const uint64_t told = std::exchange(told_losses_, losses_.end).value_or(losses_.end);
  if (std::exchange(told_leader_, leader) != leader) {
    losses_.begin = told;
    retold_ = long_gaps_;
    retold_until_ = last_look_ + retelling_time;
  } else if (last_look_ >= retold_until_) {
    retold_.clear();
    std::erase_if(long_gaps_, [this](Range<Instant> gap) { return gap.end < last_look_ - long_gap_memory; });
  }
  has_told_of_stall_ = is_stalled();
  has_untold_wait_ = false;
  has_new_losses_ = told != losses_.end;
  const auto untold = static_cast<int64_t>(std::min<uint64_t>(losses_.end - told, lost_until_.value));
  told_gaps_ = last_gaps(ring, lost_until_, is_scattered_ ? untold : 0, shared_gap / geometry_.sample_period);
  if (!is_scattered_) {
    remember_if_long({lost_until_ - untold, lost_until_});
  }
  for (const SampleRange gap : told_gaps_) {
    remember_if_long(gap);
  }
}

void LinkWatch::remember_if_long(SampleRange gap) {
  const Duration length = gap.size() * geometry_.sample_period;
  if (length < long_gap) {
    return;
  }
  if (long_gaps_.size() == max_retold_gaps) {
    long_gaps_.erase(long_gaps_.begin());
  }
  const Instant end = last_look_ - std::max(0ns, overdue_ + (written_ - gap.end) * geometry_.sample_period);
  long_gaps_.push_back({end - length, end});
}

std::optional<LinkProgress> LinkWatch::progress(LinkId link) const {
  LinkProgress progress = is_stalled() ? diagnose_stall() : diagnose_flow();
  progress.link = link;
  progress.count_offset = progress.is_trustable ? dropped_count_offset_ : 0;
  progress.unreported = last_look_ - reported_until_;
  if (has_new_losses_ || lost_.is_rising(last_look_)) {
    progress.losses = losses_;
    progress.lost_until = lost_until_;
    progress.is_scattered = is_scattered_;
    progress.gaps = told_gaps_;
  }
  for (const Range<Instant> gap : retold_) {
    progress.retold.push_back({gap.begin - last_look_, gap.end - last_look_});
  }
  progress.answerable = std::max(written_, given_up_);
  const bool is_behind = std::max(overdue_, progress.unreported) > usual_link_lag;
  const bool has_news = has_new_losses_ || !retold_.empty();
  return progress.trouble || has_news || is_behind ? std::optional(progress) : std::nullopt;
}

/// It sends the samples of the host's time, and they are dropped.
bool LinkWatch::has_gone_back_with_host() const {
  return dropped_.is_rising(last_look_) && silent_for_ > 0ns &&
         std::chrono::abs(dropped_offset_) <= notable_lag;
}

LinkProgress LinkWatch::diagnose_stall() const {
  const bool is_believed = doubt_ == Doubt::none;
  if (is_believed && -overdue_ > max_link_clock_lead && has_gone_back_with_host()) {
    return {.trouble = LinkTrouble::clock_set_back, .lasted = silent_for_, .offset = overdue_};
  }
  const bool is_trustable = trustable_.contains(dropped_offset_);
  if (doubt_ == Doubt::count_went_back) {
    return {.trouble = LinkTrouble::stalled,
            .lasted = silent_for_,
            .offset = dropped_offset_,
            .doubt = doubt_,
            .is_trustable = is_trustable};
  }
  // Every new time is unsteady until its proof is over.
  if (doubt_ == Doubt::unsteady) {
    const bool has_lasted = doubt_lasted_ > link_clock_proof + link_wait_ / 2;
    return {
        .trouble = LinkTrouble::stalled, .lasted = silent_for_, .doubt = has_lasted ? doubt_ : Doubt::none};
  }
  if (!is_believed || (dropped_.is_rising(last_look_) && -dropped_offset_ > max_link_clock_lead)) {
    return {.trouble = dropped_offset_ > 0ns ? LinkTrouble::clock_ahead : LinkTrouble::clock_behind,
            .lasted = silent_for_,
            .offset = dropped_offset_,
            .doubt = doubt_,
            .is_trustable = !is_believed && is_trustable};
  }
  return {.trouble = LinkTrouble::stalled, .lasted = silent_for_};
}

LinkProgress LinkWatch::diagnose_flow() const {
  if (is_too_far_behind()) {
    return {.trouble = LinkTrouble::clock_behind, .lasted = far_behind_for_, .offset = -overdue_};
  }
  if (lost_.is_rising(last_look_)) {
    // A clock at the very edge of the allowed lead has some of its samples dropped.
    const bool is_ahead =
        early_.is_rising(last_look_) && early_.lasted(last_look_) >= link_wait_ && dropped_offset_ > 0ns;
    return {.trouble = is_ahead ? LinkTrouble::clock_ahead : LinkTrouble::skipping,
            .lasted = lost_.lasted(last_look_),
            .offset = is_ahead ? dropped_offset_ : -overdue_,
            .is_trustable = is_ahead && trustable_.contains(dropped_offset_)};
  }
  if (behind_for_ >= link_wait_) {
    return {.trouble = LinkTrouble::late, .lasted = behind_for_, .offset = -overdue_};
  }
  return {};
}

Instant LinkWatch::next_look() const {
  const bool is_suspect = silent_for_ > 0ns || overdue_ > look_interval();
  if (!is_suspect || is_stalled() || is_too_far_behind()) {
    return never;
  }
  return last_look_ + std::min(look_interval(), link_wait_ - silent_for_);
}

}  // namespace pluck

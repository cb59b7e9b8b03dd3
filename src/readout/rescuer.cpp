#include "readout/rescuer.h"

#include "readout/keep_assembler.h"
#include "ring/ring_writer.h"

namespace pluck {
namespace {

/// Frames that are due wait at most this long to be found. It is small beside the ring's margin.
constexpr Duration plan_interval = 25ms;
/// A wake-up is reckoned from the host's clock, so it is checked this often in case that jumps.
constexpr Duration longest_sleep = 250ms;

/// How long a late claim may stand before it is copied early. That is time to save its trigger, and for the
/// next Keep to say so.
constexpr Duration grace = 250ms;

/// A dump's frames are copied only this long before the ring's writer would have to. Its writer begins at the
/// buffer's end, and nearly always gets away within the ring's margin.
constexpr Duration last_moment = 3 * plan_interval;

/// More than two of the leader's longest rounds.
constexpr Duration overdue_keep = 500ms;

constexpr uint64_t turn_bytes = 256U << 10;
constexpr int64_t most_turn_frames = 256;
constexpr int turns_per_step = 8;

constexpr SampleRange all_frames{
    SampleIndex{0}, SampleIndex{std::numeric_limits<int64_t>::max() / frame_samples * frame_samples}};

/// The ranges, the oldest last. Of each, only as much as a ring could still have.
std::vector<SampleRange> due_part(const SampleSet& set, const Ring& ring) {
  std::vector<SampleRange> due;
  for (SampleRange range : set.ranges) {
    range.begin = std::max(range.begin, range.end - ring.slots() * frame_samples);
    due.push_back(range);
  }
  std::ranges::reverse(due);
  return due;
}

}  // namespace

Rescuer::Rescuer(const Config& config, const Claims& claims, ServedLinks& links)
    : config_(config),
      claims_(claims),
      modules_(links.modules()),
      turn_frames_(std::clamp<int64_t>(
          static_cast<int64_t>(turn_bytes / (config.detector.sample_bytes() * frame_samples)), 1,
          most_turn_frames)) {
  for (size_t module = 0; module < modules_.size(); ++module) {
    for (ServedLink& link : modules_[module].links) {
      work_.push_back({&link, module});
    }
  }
  // An earlier process may not have got round to any of it.
  late_.note({}, claims.keep(), all_frames.end, Instant{});
}

void Rescuer::review(const Keep& before, Instant now, DetectorTime clock) {
  const SampleIndex first_young = config_.detector.sample_from(clock + grace - early_age());
  const SampleIndex first_on_time = late_.note(before, claims_.keep(), first_young, now + grace);
  is_gathered_ = false;
  next_due_.reset();
  if (const std::optional<SampleIndex> oldest = claims_.oldest()) {
    expect(*oldest, config_.buffer);
    expect(std::max(*oldest, first_on_time), early_age());
  }
  must_plan_ =
      must_plan_ || has_settled_ || !busy_.empty() ||
      std::ranges::any_of(work_, [](const LinkWork& work) { return work.link->hold.has_additions(); });
  if (busy_.empty()) {
    next_plan_ = {};
  }
}

void Rescuer::note_lead(Duration lead) {
  is_gathered_ = is_gathered_ && lead_ == 0ns;
  lead_ = 0ns < lead && lead <= config_.buffer ? lead : 0ns;
  must_plan_ = must_plan_ || lead_ > 0ns;
}

/// The frames that are within the buffer by detector time but not by this clock, and those that are next. If
/// `claimed` samples leave too little room, it is the youngest of them.
SampleRange Rescuer::beyond_ring(DetectorTime clock, int64_t claimed) const {
  const Geometry& detector = config_.detector;
  const int64_t room = detector.frames_in(config_.hold) * frame_samples - claimed;
  const DetectorTime edge = std::max(clock - config_.buffer, DetectorTime{} + config_.ring_length() + lead_);
  const SampleRange frames =
      whole_frames(detector.samples_in({edge - lead_ - longest_sleep, edge + longest_sleep}));
  return {std::max(frames.begin, frames.end - room), frames.end};
}

void Rescuer::await_claims(std::optional<DetectorTime> windows, Instant heard_at) {
  next_windows_ = std::clamp(windows.value_or(DetectorTime{}), DetectorTime{} + config_.hold, end_of_time);
  keep_overdue_at_ = windows ? heard_at + overdue_keep : never;
}

void Rescuer::note_part(Instant now) {
  if (now < keep_overdue_at_) {
    keep_overdue_at_ = std::max(keep_overdue_at_, now + overdue_keep);
  }
}

/// As many frames as `claimed` samples leave room for, since a ring's writer cannot make any.
SampleRange Rescuer::around_next_windows(int64_t claimed) const {
  const int64_t frames = config_.detector.frames_in(config_.hold) - claimed / frame_samples;
  const int64_t reach = std::max<int64_t>(frames, 0) / 2 * frame_samples;
  const SampleIndex middle = start_of_frame(config_.detector.sample_from(next_windows_));
  return {middle - reach, middle + reach};
}

void Rescuer::expect(SampleIndex sample, Duration due_age) {
  const DetectorTime due = config_.detector.time_of(sample) + due_age + 1ns;
  next_due_ = std::min(next_due_.value_or(due), due);
}

/// Links that go back with the clock overwrite frames that the clock makes look young.
void Rescuer::watch_clock(DetectorTime clock) {
  const Geometry& detector = config_.detector;
  if (const DetectorTime before = std::exchange(last_clock_, clock); clock < before - max_link_clock_lead) {
    // The clock went on for a while after it was last read.
    left_behind_ = whole_frames(detector.samples_in(
        {std::max(clock, before - config_.ring_length()), before + longest_sleep + max_link_clock_lead}));
    must_plan_ = true;
  } else if (!left_behind_.empty()) {
    left_behind_.begin = std::max(left_behind_.begin, start_of_frame(detector.sample_from(clock)));
  }
}

Instant Rescuer::step(Instant now, DetectorTime clock) {
  watch_clock(clock);
  must_plan_ = must_plan_ || late_.next_end(planned_at_) <= now ||
               (planned_at_ < keep_overdue_at_ && keep_overdue_at_ <= now);
  const bool is_copying = turns_owed_ > 0 || (!busy_.empty() && now < next_plan_);
  const bool more_is_due = next_due_ && now >= next_plan_ && *next_due_ <= clock;
  if (!is_copying && (must_plan_ || more_is_due)) {
    plan(now, clock);
    must_plan_ = false;
    planned_at_ = now;
    next_plan_ = now + plan_interval;
    turns_owed_ = busy_.size();
  }
  rescue_all_before(config_.detector.sample_from(clock - config_.buffer));
  for (int turn = 0; turn < turns_per_step && !busy_.empty(); ++turn) {
    if (turns_owed_ > 0) {
      --turns_owed_;
      next_plan_ = now + plan_interval;
    }
    LinkWork& work = work_[busy_.front()];
    take_turn(work);
    if (work.is_due()) {
      busy_.push_back(busy_.front());
    }
    busy_.pop_front();
  }
  if (busy_.empty() && !is_cut_short_) {
    late_.settle(planned_at_);
  }
  if (!busy_.empty() || must_plan_) {
    return now;
  }
  const Instant due =
      next_due_ ? std::max(next_plan_, now + std::min(*next_due_ - clock, longest_sleep)) : never;
  return std::min({due, late_.next_end(planned_at_), now < keep_overdue_at_ ? keep_overdue_at_ : never});
}

/// However long it takes: a fetch can wait, and these cannot.
void Rescuer::rescue_all_before(SampleIndex end) {
  for (const size_t place : busy_) {
    LinkWork& work = work_[place];
    while (!work.kept_due.empty() && work.kept_due.back().begin < end) {
      take_turn(work);
    }
  }
}

bool Rescuer::is_overflowing() const {
  return std::ranges::any_of(work_, &LinkWork::overflowing);
}

std::optional<size_t> Rescuer::place_of(ModuleId module) const {
  const auto found = std::ranges::lower_bound(modules_, module, {}, &ServedModule::id);
  return found != modules_.end() && found->id == module ? std::optional(found - modules_.begin())
                                                        : std::nullopt;
}

/// Those that have not been seen, by module. One that the rings will have for a while yet is left out, unless
/// the room that it takes counts, or the clock says nothing of its age.
std::vector<std::vector<SampleRange>> Rescuer::take_fetch_claims(Instant now, DetectorTime clock) {
  const bool takes_all = lead_ > 0ns || keep_overdue_at_ <= now || !left_behind_.empty();
  const SampleIndex horizon =
      takes_all ? all_frames.end : config_.detector.sample_from(clock - config_.buffer + config_.buffer / 8);
  std::vector<std::vector<SampleRange>> fetched(modules_.size());
  claims_.for_each_fetch_claim(
      [&](const FetchClaim& claim) {
        if (const SampleRange frames = whole_frames(claim.range); frames.begin >= horizon) {
          first_left_out_ = std::min(frames.begin, first_left_out_.value_or(frames.begin));
        } else if (const std::optional<size_t> place = place_of(claim.module)) {
          fetched[*place].push_back(frames);
        }
      },
      std::exchange(fetch_claims_seen_, claims_.fetch_claims()));
  return fetched;
}

void Rescuer::add_fetch_claims(Instant now, DetectorTime clock) {
  for (size_t module = 0; std::vector<SampleRange> & fetched : take_fetch_claims(now, clock)) {
    Wanted& wanted = wanted_[module++];
    wanted.dropped = {};
    const SampleSet frames = union_of(std::move(fetched));
    wanted.all.add(frames);
    wanted.at_buffer.add(frames);
    wanted.same_before = frames.empty() ? all_frames.end : frames.ranges.front().begin;
  }
}

void Rescuer::gather_claims(Instant now, DetectorTime clock) {
  std::vector<std::vector<SampleRange>> kept(modules_.size());
  for (const ModuleRanges& claim : claims_.keep().claims) {
    if (const std::optional<size_t> place = place_of(claim.module)) {
      add_whole_frames(claim.ranges, kept[*place]);
    }
  }
  is_gathered_ = true;
  fetch_claims_seen_ = 0;
  first_left_out_.reset();
  std::vector<std::vector<SampleRange>> fetched = take_fetch_claims(now, clock);

  const std::vector<Wanted> before = std::exchange(wanted_, {});
  for (size_t module = 0; module < modules_.size(); ++module) {
    Wanted& wanted = wanted_.emplace_back(union_of(std::move(kept[module])));
    wanted.early = wanted.kept - late_.in_grace(modules_[module].id, now);
    wanted.all = wanted.kept;
    wanted.all.add(union_of(std::move(fetched[module])) - wanted.kept);
    if (lead_ > 0ns) {
      wanted.all.add(beyond_ring(clock, length_of(wanted.all)));
    }
    if (keep_overdue_at_ <= now) {
      wanted.all.add(around_next_windows(length_of(wanted.all)));
    }
    wanted.at_buffer = wanted.all - wanted.early;
    // An earlier process may have held anything.
    wanted.dropped = (before.empty() ? SampleSet{{all_frames}} : before[module].all) - wanted.all;
  }
}

void Rescuer::plan(Instant now, DetectorTime clock) {
  // The frames beyond the ring move with the clock.
  const bool is_outdated =
      must_plan_ || !is_gathered_ || lead_ > 0ns ||
      (first_left_out_ && config_.detector.time_of(*first_left_out_) + config_.buffer < clock);
  is_outdated ? gather_claims(now, clock) : add_fetch_claims(now, clock);
  next_due_.reset();
  if (first_left_out_) {
    expect(*first_left_out_, config_.buffer);
  }
  has_settled_ = false;
  is_cut_short_ = false;
  busy_.clear();
  for (size_t place = 0; place < work_.size(); ++place) {
    LinkWork& work = work_[place];
    plan(work, claims_.dump_frames(place), clock);
    if (work.is_due()) {
      busy_.push_back(place);
    }
    has_settled_ = has_settled_ || !busy_.empty() || !work.settled.empty() || work.link->hold.frames() > 0;
  }
}

void Rescuer::plan(LinkWork& work, const SampleSet& dumped, DetectorTime clock) {
  const Wanted& wanted = wanted_[work.module];
  const Ring& ring = work.link->ring;
  HoldArea& hold = work.link->hold;
  work.early_from = std::min(work.early_from, wanted.same_before);
  work.at_buffer_from = std::min(work.at_buffer_from, wanted.same_before);
  if (hold.take_additions()) {
    hold.release(SampleSet{{all_frames}} - wanted.all - dumped);
  }
  drop(work, wanted.dropped - dumped);
  drop(work, std::exchange(work.dumped, dumped) - dumped - wanted.all);
  const SampleSet only_dumped = dumped - wanted.all;
  drop(work, hold.charge_to_dumps(only_dumped));
  work.overflowing = false;

  SampleSet due = take_due(wanted.early, work.early_from, early_age(), work, clock);
  due.add(take_due(wanted.at_buffer, work.at_buffer_from, config_.buffer, work, clock));
  if (!left_behind_.empty()) {
    due.add((wanted.kept & SampleSet{{left_behind_}}) - work.settled);
  }
  work.kept_due = due_part(due & wanted.kept, ring);
  work.rest_due = due_part(due - wanted.kept, ring);
  SampleIndex first;
  work.dump_due =
      due_part(take_due(only_dumped, first, config_.ring_length() - last_moment, work, clock), ring);
}

void Rescuer::drop(LinkWork& work, const SampleSet& frames) {
  if (!frames.empty()) {
    work.link->hold.release(frames);
    work.settled = work.settled - frames;
  }
}

/// The unsettled frames that have this age, of those that the link has reached. It looks at none before
/// `from`, and moves that to the first of them, so that a later plan looks at all of them again.
SampleSet Rescuer::take_due(const SampleSet& frames, SampleIndex& from, Duration due_age,
                            const LinkWork& work, DetectorTime clock) {
  const SampleIndex reached =
      std::min(config_.detector.sample_from(clock - due_age), work.link->ring.written());
  const SampleIndex end = std::max(from, whole_frames({SampleIndex{0}, reached}).end);
  SampleSet due;
  auto range = std::ranges::upper_bound(frames.ranges, from, {}, &SampleRange::end);
  for (; range != frames.ranges.end() && range->begin < end; ++range) {
    due.add(*range & SampleRange{from, end});
    if (range->end > end) {
      break;
    }
  }
  due = due - work.settled;
  from = due.empty() ? end : due.ranges.front().begin;
  if (!due.empty() || range != frames.ranges.end()) {
    expect(due.empty() ? std::max(end, range->begin) : from, due_age);
  }
  return due;
}

void Rescuer::take_turn(LinkWork& work) {
  HoldArea& hold = work.link->hold;
  const SampleSet& kept = wanted_[work.module].kept;
  for (int64_t frames = 0; frames < turn_frames_; ++frames) {
    if (work.kept_due.empty()) {
      std::vector<SampleRange>& due = work.rest_due.empty() ? work.dump_due : work.rest_due;
      if (due.empty() || !rescue_next(work, due)) {
        due.clear();
        break;
      }
    } else if (!rescue_next(work, work.kept_due)) {
      if (must_plan_) {
        is_cut_short_ = true;
        work.kept_due.clear();  // A newer Keep may need what would make way.
        continue;
      }
      // The Keep comes first, so frames that only fetches claim make way.
      hold.release(SampleSet{{all_frames}} - kept - (work.dumped - wanted_[work.module].all),
                   std::min(turn_frames_, work.kept_due.back().size() / frame_samples));
      settle(work);
      work.settled = work.settled & kept;
      work.at_buffer_from = {};
      work.overflowing = hold.is_full();
      if (work.overflowing) {
        work.kept_due.clear();
      }
    }
  }
  settle(work);
}

/// Late claims lie between those that are settled already, so each by itself would move them all.
void Rescuer::settle(LinkWork& work) {
  work.settled.add(rescued_);
  rescued_.ranges.clear();
}

/// False if there is no room for the frame.
bool Rescuer::rescue_next(LinkWork& work, std::vector<SampleRange>& due) {
  ServedLink& link = *work.link;
  const SampleRange frame = first_frame_part(due.back());
  const bool is_final = link.ring.written() >= frame.end;
  const int64_t held_before = link.hold.frames();
  if (!link.hold.rescue(frame_of(frame.begin), link.ring)) {
    return false;
  }
  frames_rescued_ += link.hold.frames() - held_before;
  if (is_final) {
    rescued_.add(frame);
  }
  due.back().begin = frame.end;
  if (due.back().empty()) {
    due.pop_back();
  }
  return true;
}

}  // namespace pluck

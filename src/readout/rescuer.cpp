#include "readout/rescuer.h"

namespace pluck {
namespace {

/// Frames that are due wait at most this long to be found. It is small beside the ring's margin.
constexpr Duration plan_interval = 25ms;
/// A wake-up is reckoned from the host's clock, so it is checked this often in case that jumps.
constexpr Duration longest_sleep = 250ms;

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
}

void Rescuer::review() {
  first_unsettled_ = claims_.oldest();
  must_plan_ = must_plan_ || has_settled_ || !busy_.empty();
  if (busy_.empty()) {
    next_plan_ = {};
  }
}

void Rescuer::notice(SampleIndex begin) {
  first_unsettled_ = std::min(first_unsettled_.value_or(begin), begin);
}

Instant Rescuer::step(Instant now, DetectorTime clock) {
  if (std::exchange(oldest_claim_, claims_.oldest()) != claims_.oldest()) {
    oldest_claim_since_ = now;
  }
  const DetectorTime horizon = clock - due_age(now);
  const auto until_due = [&] { return config_.detector.time_of(*first_unsettled_) + 1ns - horizon; };
  const bool is_copying = turns_owed_ > 0 || (!busy_.empty() && now < next_plan_);
  const bool more_is_due = first_unsettled_ && now >= next_plan_ && until_due() <= Duration::zero();
  if (!is_copying && (must_plan_ || more_is_due)) {
    plan(config_.detector.sample_from(horizon));
    must_plan_ = false;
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
    if (!work.kept_due.empty() || !work.rest_due.empty()) {
      busy_.push_back(busy_.front());
    }
    busy_.pop_front();
  }
  if (!busy_.empty() || must_plan_) {
    return now;
  }
  return first_unsettled_ ? std::max(next_plan_, now + std::min(until_due(), longest_sleep)) : never;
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

/// The copying starts earlier when so much is claimed that the margin may be too short for it. It also does
/// when saving has stalled, so that this process can be away for longer than the margin and lose nothing.
Duration Rescuer::due_age(Instant now) const {
  const double links_per_module = static_cast<double>(work_.size()) / static_cast<double>(modules_.size());
  const double bytes =
      claims_.kept_samples() * links_per_module * static_cast<double>(config_.detector.sample_bytes());
  const double stall = oldest_claim_ ? seconds(now - oldest_claim_since_) : 0;
  const std::chrono::duration<double> head_start{
      std::min(std::max(bytes / cold_bytes_per_second, stall), seconds(config_.buffer) / 2)};
  return config_.buffer - std::chrono::duration_cast<Duration>(head_start);
}

void Rescuer::gather_claims() {
  std::vector<std::vector<SampleRange>> kept(modules_.size());
  std::vector<std::vector<SampleRange>> fetched(modules_.size());
  const auto collect = [&](auto& lists, ModuleId module, SampleRange range) {
    const auto found = std::ranges::lower_bound(modules_, module, {}, &ServedModule::id);
    if (found != modules_.end() && found->id == module) {
      lists[found - modules_.begin()].push_back(whole_frames(range));
    }
  };
  for (const ModuleRanges& claim : claims_.keep().claims) {
    for (const SampleRange range : claim.ranges) {
      collect(kept, claim.module, range);
    }
  }
  claims_.for_each_fetch_claim([&](const FetchClaim& claim) { collect(fetched, claim.module, claim.range); });

  const auto union_of = [](std::vector<SampleRange>& ranges) {
    if (!std::ranges::is_sorted(ranges)) {
      std::ranges::sort(ranges);
    }
    SampleSet set;
    for (const SampleRange range : ranges) {
      set.add(range);
    }
    return set;
  };
  const std::vector<Wanted> before = std::exchange(wanted_, {});
  for (size_t module = 0; module < modules_.size(); ++module) {
    Wanted& wanted = wanted_.emplace_back(union_of(kept[module]));
    wanted.all = wanted.kept;
    wanted.all.add(union_of(fetched[module]) - wanted.kept);
    // An earlier process may have held anything.
    wanted.dropped = (before.empty() ? SampleSet{{all_frames}} : before[module].all) - wanted.all;
  }
}

void Rescuer::plan(SampleIndex horizon) {
  gather_claims();
  first_unsettled_.reset();
  has_settled_ = false;
  busy_.clear();
  for (size_t place = 0; place < work_.size(); ++place) {
    LinkWork& work = work_[place];
    plan(work, horizon);
    if (!work.kept_due.empty() || !work.rest_due.empty()) {
      busy_.push_back(place);
    }
    has_settled_ = has_settled_ || !busy_.empty() || !work.settled.empty() || work.link->hold.frames() > 0;
  }
}

void Rescuer::plan(LinkWork& work, SampleIndex horizon) {
  const Wanted& wanted = wanted_[work.module];
  const Ring& ring = work.link->ring;
  if (!wanted.dropped.empty()) {
    work.link->hold.release(wanted.dropped);
    work.settled = work.settled - wanted.dropped;
  }
  work.overflowing = false;

  SampleSet unsettled = wanted.all - work.settled;
  if (!unsettled.empty()) {
    notice(unsettled.ranges.front().begin);
  }
  const SampleIndex end = whole_frames({SampleIndex{0}, std::min(horizon, ring.written())}).end;
  unsettled.remove({end, all_frames.end});
  work.kept_due = due_part(unsettled & wanted.kept, ring);
  work.rest_due = due_part(unsettled - wanted.kept, ring);
}

void Rescuer::take_turn(LinkWork& work) {
  HoldArea& hold = work.link->hold;
  const SampleSet& kept = wanted_[work.module].kept;
  for (int64_t frames = 0; frames < turn_frames_; ++frames) {
    if (work.kept_due.empty()) {
      if (work.rest_due.empty() || !rescue_next(work, work.rest_due)) {
        work.rest_due.clear();
        return;
      }
    } else if (!rescue_next(work, work.kept_due)) {
      if (must_plan_) {
        work.kept_due.clear();  // A newer Keep may need what would make way.
        continue;
      }
      // The Keep comes first, so frames that only fetches claim make way.
      hold.release(SampleSet{{all_frames}} - kept,
                   std::min(turn_frames_, work.kept_due.back().size() / frame_samples));
      work.settled = work.settled & kept;
      work.overflowing = hold.is_full();
      if (work.overflowing) {
        work.kept_due.clear();
      }
    }
  }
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
    work.settled.add(frame);
  }
  due.back().begin = frame.end;
  if (due.back().empty()) {
    due.pop_back();
  }
  return true;
}

}  // namespace pluck

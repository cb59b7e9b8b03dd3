#include "readout/late_claims.h"

#include "readout/keep_assembler.h"
#include "ring/frame.h"

namespace pluck {
namespace {

std::map<ModuleId, SampleSet> frames_before(SampleIndex end, const Keep& keep) {
  std::map<ModuleId, SampleSet> frames;
  for (const ModuleRanges& claim : keep.claims) {
    const auto first_young =
        std::ranges::find_if(claim.ranges, [=](SampleRange range) { return range.begin >= end; });
    if (first_young != claim.ranges.begin()) {
      std::vector<SampleRange> old = std::move(frames[claim.module].ranges);
      add_whole_frames({claim.ranges.begin(), first_young}, old);
      SampleSet& set = frames[claim.module] = union_of(std::move(old));
      // `end` may be that of all frames, which cannot be rounded up.
      if (!set.empty() && set.ranges.back().end > end) {
        set.remove({whole_frames({SampleIndex{0}, end}).end, set.ranges.back().end});
      }
    }
  }
  return frames;
}

bool has_no_frames(const std::pair<const ModuleId, SampleSet>& entry) {
  return entry.second.empty();
}

}  // namespace

SampleIndex LateClaims::note(const Keep& before, const Keep& keep, SampleIndex first_young,
                             Instant grace_ends) {
  Frames old = frames_before(first_young, keep);
  Arrival added{old, grace_ends, before.through};
  for (const auto& [module, known] : frames_before(first_young, before)) {
    added.frames[module] = added.frames[module] - known;
  }
  arrivals_.push_back(std::move(added));

  for (Arrival& arrival : arrivals_) {
    for (auto& [module, frames] : arrival.frames) {
      SampleSet& unmatched = old[module];
      frames = frames & unmatched;
      unmatched = unmatched - frames;
    }
    std::erase_if(arrival.frames, has_no_frames);
    if (keep.epoch != before.epoch) {
      arrival.last_before = {};  // A new leader may give the same numbers to other triggers (T2).
    }
  }
  std::erase_if(arrivals_, [](const Arrival& arrival) { return arrival.frames.empty(); });

  SampleIndex first = first_young;
  for (const auto& [module, on_time] : old) {
    first = on_time.empty() ? first : std::min(first, on_time.ranges.front().begin);
  }
  return first;
}

void LateClaims::settle(Instant time) {
  std::erase_if(arrivals_, [&](const Arrival& arrival) { return arrival.grace_ends <= time; });
}

SampleSet LateClaims::in_grace(ModuleId module, Instant now) const {
  SampleSet frames;
  for (const Arrival& arrival : arrivals_) {
    const auto found = arrival.frames.find(module);
    if (now < arrival.grace_ends && found != arrival.frames.end()) {
      frames.add(found->second);
    }
  }
  return frames;
}

Instant LateClaims::next_end(Instant after) const {
  const auto found = std::ranges::upper_bound(arrivals_, after, {}, &Arrival::grace_ends);
  return found == arrivals_.end() ? never : found->grace_ends;
}

std::optional<TriggerId> LateClaims::last_safe() const {
  return arrivals_.empty() ? std::nullopt : std::optional(arrivals_.front().last_before);
}

}  // namespace pluck

#include "readout/gone_frames.h"

namespace pluck {
namespace {

constexpr size_t most_named_ranges = 64;

enum class Fate : uint8_t {
  kept,     ///< Or never written.
  in_ring,  ///< Its writer may be about to overwrite it, having looked at the claims before this one came.
  gone
};

/// The ring comes first, so a frame that the writer moves meanwhile is found in the hold area.
Fate fate_of(ServedLink& link, SampleRange frame) {
  const bool is_in_ring = link.ring.samples_in(frame_of(frame.begin)) != 0;
  if (link.hold.end_of_absence(frame) == frame.begin) {
    return Fate::kept;
  }
  if (is_in_ring) {
    return Fate::in_ring;
  }
  return link.ring.why_missing(frame.begin) == GapReason::overwritten ? Fate::gone : Fate::kept;
}

}  // namespace

SampleIndex GoneFrames::young_from(const ServedLink& link) const {
  const SampleIndex written = link.ring.written();
  if (written == SampleIndex{0}) {
    return SampleIndex{std::max<int64_t>(lost_before_.load(), 0)};
  }
  return std::min(written, std::max(link.ring.started(), written - buffer_samples_));
}

GoneFrames::Known GoneFrames::review(const ServedModule& module, std::span<const SampleRange> claims,
                                     const Known& before) const {
  SampleIndex end;
  for (const ServedLink& link : module.links) {
    end = std::max(end, young_from(link));
  }
  SampleSet old;
  for (auto range = claims.begin(); range != claims.end() && range->begin < end; ++range) {
    old.add(whole_frames({range->begin, std::min(range->end, end)}));
  }
  const SampleSet unsettled = old - before.settled;
  Known known{std::move(old)};
  known.gone = before.gone & known.settled;
  for (ServedLink& link : unsettled.empty() ? std::span<ServedLink>() : module.links) {
    // A link that has yet to start will not bring what earlier rings had.
    int64_t frames_left = link.ring.written() == SampleIndex{0} ? 0 : hold_frames_;  // No more can be kept.
    const SampleIndex young = young_from(link);
    SampleSet in_ring;
    SampleSet gone;
    for (SampleRange range : unsettled.ranges) {
      range.end = std::min(range.end, young);
      for (; !range.empty() && frames_left > 0; range.begin = range.begin + frame_samples, --frames_left) {
        const SampleRange frame = samples_of(frame_of(range.begin));
        if (const Fate fate = fate_of(link, frame); fate != Fate::kept) {
          (fate == Fate::gone ? gone : in_ring).add(frame);
        }
      }
      gone.add(range);
    }
    known.settled = known.settled - in_ring;
    known.gone.add(gone - known.gone);
  }
  return known;
}

std::vector<ModuleRanges> GoneFrames::among(std::span<const ModuleRanges> claims) {
  const std::vector<Known> before = std::exchange(known_, std::vector<Known>(modules_.size()));
  std::vector<ModuleRanges> named;
  for (const ModuleRanges& claim : claims) {
    const auto module = std::ranges::lower_bound(modules_, claim.module, {}, &ServedModule::id);
    if (module == modules_.end() || module->id != claim.module) {
      continue;
    }
    const size_t place = module - modules_.begin();
    known_[place] = review(*module, claim.ranges, before[place]);
    if (SampleSet gone = known_[place].gone; !gone.empty()) {
      gone.coarsen(most_named_ranges);
      named.push_back({claim.module, std::move(gone.ranges)});
    }
  }
  return named;
}

}  // namespace pluck

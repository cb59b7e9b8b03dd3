// Lookup against a model that knows only single samples.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

int64_t any(int64_t begin, int64_t end) {
  return *rc::gen::resize(100, rc::gen::inRange(begin, end));
}

/// Link 0 writes from 0 on, except for some losses, and then stalls for good.
class ModelledLink {
 public:
  ModelledLink(int64_t end, const std::set<int64_t>& lost) : end_(end) {
    rig.paused = true;
    rig.silent = {0, 1, 2, 3};
    for (int64_t sample = 0; sample < end; ++sample) {
      if (lost.contains(sample)) {
        RingWriter writer(rig.layout, rig.memory, 0);
        writer.skip(at(sample, sample + 1), {writer.next_boot()},
                    never_set(rig.config.detector.time_of(t0 + sample)));
        continue;
      }
      rig.write(0, at(sample, sample + 1));
      if (sample % frame_samples == 0 || stored_.contains(sample - 1)) {
        stored_.insert(sample);
      }
      frame_in_slot_[sample / frame_samples % rig.layout.slots] = sample / frame_samples;
    }
    rig.time = end;
    rig.paused = false;
    rig.run_until(end + 3000);
  }

  ReadoutRig::Gaps gaps_in(int64_t begin, int64_t end) const {
    ReadoutRig::Gaps gaps;
    for (int64_t sample = begin; sample < end; ++sample) {
      const std::optional<GapReason> reason = why_missing(sample);
      if (reason && sample > begin && reason == why_missing(sample - 1)) {
        ++gaps.back().range.end;
      } else if (reason) {
        gaps.push_back(gap(0, sample, sample + 1, *reason));
      }
    }
    return gaps;
  }

  ReadoutRig rig;

 private:
  std::optional<GapReason> why_missing(int64_t sample) const {
    if (sample < 0 || sample >= end_) {
      return sample < 0 ? GapReason::link_gap : GapReason::not_arrived;
    }
    const int64_t frame = sample / frame_samples;
    const auto slot = frame_in_slot_.find(frame % rig.layout.slots);
    if (stored_.contains(sample) && slot->second == frame) {
      return std::nullopt;
    }
    const bool older_than_ring = frame + rig.layout.slots <= (end_ - 1) / frame_samples;
    return older_than_ring ? GapReason::overwritten : GapReason::link_gap;
  }

  int64_t end_;
  std::set<int64_t> stored_;
  std::map<int64_t, int64_t> frame_in_slot_;
};

/// Every window that begins and ends within a frame of `edge`.
void sweep(ModelledLink& link, int64_t edge) {
  for (int64_t begin = edge - 65; begin <= edge + 65; ++begin) {
    for (int64_t end = begin + 1; end <= edge + 66; ++end) {
      ASSERT_EQ(link.rig.fetch(on_link(0, begin, end)), link.gaps_in(begin, end)) << begin << " " << end;
    }
  }
}

TEST(Lookup, EqualsTheModelAtEveryOffsetAroundEveryKindOfEdge) {
  ModelledLink link(2030, {1024, 1100});
  const int64_t slots = link.rig.layout.slots;
  const int64_t oldest = (2030 / frame_samples + 1 - slots) * frame_samples;
  const int64_t wrap = oldest + (slots - frame_of(t0 + oldest).value % slots) * frame_samples;
  for (const int64_t edge : {int64_t{0}, oldest, wrap, int64_t{1088}, int64_t{2030}}) {
    sweep(link, edge);
  }
}

RC_GTEST_PROP(Lookup, EqualsTheModelForAnyLossesAndWindows, ()) {
  const int64_t end = any(1, 4000);
  std::set<int64_t> lost;
  for (int64_t losses = any(0, 6); losses > 0; --losses) {
    const int64_t begin = any(0, end);
    for (int64_t length = any(1, 200); length > 0; --length) {
      lost.insert(begin + length - 1);
    }
  }
  ModelledLink link(end, lost);
  for (int window = 0; window < 10; ++window) {
    const int64_t begin = any(-100, end + 100);
    const int64_t length = any(1, 2000);
    RC_ASSERT(link.rig.fetch(on_link(0, begin, begin + length)).value() ==
              link.gaps_in(begin, begin + length));
  }
}

}  // namespace
}  // namespace pluck

// Finds the claimed frames that a link had overwritten before their claim arrived, for Kept::gone.
//
// A frame that is there while its claim is in force stays (R3), and one that is gone does not come back. So
// each is looked at once, when it is claimed and older than the buffer. Nearly no claim lasts that long.
#pragma once

#include <span>
#include <vector>

#include "format/readout_messages.h"
#include "readout/served_links.h"

namespace pluck {

class GoneFrames {
 public:
  /// `lost_before` is as in RingLayout.
  GoneFrames(const Config& config, std::span<const ServedModule> modules, const SharedWord& lost_before)
      : buffer_samples_(config.buffer / config.detector.sample_period),
        hold_frames_(config.detector.frames_in(config.hold)),
        modules_(modules),
        lost_before_(lost_before),
        known_(modules.size()) {}

  /// As in Kept::gone. Call it after each change of the claims, since a frame may be freed once its claim
  /// ends. The rings' writers must have the claims already.
  std::vector<ModuleRanges> among(std::span<const ModuleRanges> claims);

 private:
  /// Of a module's old frames that are still claimed.
  struct Known {
    SampleSet settled;  ///< Each link keeps them, or has lost them.
    SampleSet gone;
  };

  /// The link has all later frames that it has written.
  SampleIndex young_from(const ServedLink& link) const;
  Known review(const ServedModule& module, std::span<const SampleRange> claims, const Known& before) const;

  int64_t buffer_samples_;
  int64_t hold_frames_;
  std::span<const ServedModule> modules_;
  const SharedWord& lost_before_;
  std::vector<Known> known_;  ///< By place in `modules_`.
};

}  // namespace pluck

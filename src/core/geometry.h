#pragma once

#include "core/range.h"
#include "core/units.h"

namespace pluck {

/// Rings and hold areas manage samples in frames of this many. Frame f starts at sample f * frame_samples.
inline constexpr int64_t frame_samples = 64;

/// The whole frames that a range of samples, none of them negative, touches.
constexpr SampleRange whole_frames(SampleRange range) {
  if (range.empty()) {
    return {};
  }
  return {SampleIndex{range.begin.value / frame_samples * frame_samples},
          SampleIndex{(range.end.value + frame_samples - 1) / frame_samples * frame_samples}};
}

using ModuleSet = RangeSet<ModuleId>;

/// The shape of the detector and of its data. Each run logs its own.
struct Geometry {
  uint32_t modules = 0;
  uint32_t links_per_module = 0;
  uint32_t channels = 0;
  Duration sample_period{};

  uint32_t links() const { return modules * links_per_module; }
  /// The size of one sample of one link.
  uint64_t sample_bytes() const { return uint64_t{channels} * sizeof(uint16_t); }
  uint64_t frame_bytes() const { return sample_bytes() * frame_samples; }
  Duration frame_period() const { return sample_period * frame_samples; }
  uint64_t module_bytes(SampleRange range) const { return range.size() * sample_bytes() * links_per_module; }

  ModuleId module_of(LinkId link) const { return ModuleId{link.value / links_per_module}; }
  LinkRange links_of(ModuleId module) const {
    return {LinkId{module.value * links_per_module}, LinkId{(module.value + 1) * links_per_module}};
  }
  RangeSet<LinkId> links_of(const ModuleSet& some) const {
    RangeSet<LinkId> links;
    for (const Range<ModuleId> range : some.ranges) {
      links.add({links_of(range.begin).begin, links_of(range.end).begin});
    }
    return links;
  }
  ModuleSet modules_but(const ModuleSet& left_out) const {
    return ModuleSet{{{ModuleId{0}, ModuleId{modules}}}} - left_out;
  }

  DetectorTime time_of(SampleIndex sample) const { return DetectorTime{sample_period * sample.value}; }
  /// The first sample whose time is `time` or later.
  SampleIndex sample_from(DetectorTime time) const {
    const Duration since = time.time_since_epoch();
    return SampleIndex{since / sample_period + (since % sample_period > Duration::zero() ? 1 : 0)};
  }
  /// The samples whose time lies in the window, which may be none.
  SampleRange samples_in(TimeRange window) const {
    return {sample_from(window.begin), sample_from(window.end)};
  }
  /// The number of whole frames needed to cover a length of time.
  int64_t frames_in(Duration length) const { return (length + frame_period() - 1ns) / frame_period(); }

  friend bool operator==(const Geometry&, const Geometry&) = default;
};

}  // namespace pluck

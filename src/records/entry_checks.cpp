#include "records/entry_checks.h"

#include "config/limits.h"
#include "core/tracks.h"
#include "log/selection.h"

namespace pluck {
namespace {

/// Its ranges ascend within the detector, and leave a module over.
bool is_part_of(const ModuleSet& some, const Geometry& detector) {
  ModuleId from;
  for (const Range<ModuleId> range : some.ranges) {
    if (range.empty() || range.begin < from) {
      return false;
    }
    from = range.end;
  }
  return from.value <= detector.modules && length_of(some) < detector.modules;
}

}  // namespace

bool is_possible(const RunSettings& settings) {
  const Geometry& detector = settings.detector;
  const uint64_t module_channels = uint64_t{detector.links_per_module} * detector.channels;
  return detector.modules > 0 && detector.modules <= max_modules && module_channels > 0 &&
         module_channels <= max_module_frame_bytes / frame_samples / sizeof(uint16_t) &&
         detector.sample_period > 0ns && detector.sample_period <= max_sample_period &&
         settings.selection.weights.size() == detector.modules &&
         is_part_of(settings.uninstalled, detector) && settings.tracks_hz <= Tracks::max_hz(detector);
}

bool is_possible(const Accepted& accepted, const Geometry& detector) {
  // Admission counts whole frames: it rounds the hold up to one, and a window's ends may lie between samples.
  const Duration longest = max_hold + 2 * frame_samples * detector.sample_period;
  return check_decision(accepted.decision) && accepted.decision.window().size() <= longest &&
         std::ranges::all_of(accepted.modules,
                             [&](ModuleId module) { return module.value < detector.modules; });
}

bool is_possible(std::span<const Gap> missing, const Accepted& accepted, const Geometry& detector) {
  return std::ranges::all_of(missing, [&](const Gap& gap) {
    return !gap.range.empty() && (gap.range & detector.samples_in(accepted.decision.window())) == gap.range;
  });
}

}  // namespace pluck

#include "client/archived_summary.h"

#include "recall/run_volumes.h"

namespace pluck {

RunSummary summarise(const RunCandidate& candidate, const FolderSearch& search) {
  const RunVolumes stock = take_stock(candidate, {&search, 1});
  RunSummary summary{.run = candidate.newest.run,
                     .samples = RunSummary::Samples::archived,
                     .origin = candidate.origin(),
                     .lacks = stock.lacks()};
  const VolumeManifest* newest = candidate.newest_manifest();
  if (newest == nullptr) {
    return summary;
  }
  summary.phase = newest->is_last() ? std::optional(RunPhase::stopped) : std::nullopt;
  summary.started_at = newest->run.start_is_lost ? std::nullopt : std::optional(newest->run.started_at);
  summary.stopped_at = newest->stopped_at;
  summary.comment = newest->run.comment;
  summary.samples = newest->has_samples() && stock.released_records().empty() ? summary.samples
                                                                              : RunSummary::Samples::released;
  summary.is_cut_short = newest->run.is_cut_short;
  // The counts of a volume's last supplement hold for all of it.
  std::map<uint32_t, const VolumeManifest*> volumes;
  for (const FoundVolume& volume : candidate.volumes) {
    if (volume.manifest) {
      const VolumeManifest*& last = volumes[volume.name.number];
      last = last == nullptr || last->name.supplement < volume.name.supplement ? &*volume.manifest : last;
    }
  }
  for (const auto& [number, volume] : volumes) {
    summary.saved = summary.saved.value_or(0) + volume->records;
    summary.incomplete = summary.incomplete.value_or(0) + volume->incomplete;
    if (!volume->windows.empty()) {
      const TimeRange others = summary.windows.value_or(volume->windows);
      summary.windows = {std::min(others.begin, volume->windows.begin),
                         std::max(others.end, volume->windows.end)};
    }
  }
  return summary;
}

}  // namespace pluck

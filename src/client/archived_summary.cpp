#include "client/archived_summary.h"

#include "config/parse.h"
#include "recall/run_volumes.h"

namespace pluck {
namespace {

/// Each record is in one of them. After a restore the archivers may have cut up a run again that the command
/// of release 2f0afab had written as one volume.
std::vector<const VolumeManifest*> counted_volumes(const RunCandidate& candidate) {
  // The counts of a volume's last supplement hold for all of it.
  std::map<uint32_t, const VolumeManifest*> by_number;
  const auto rank = [](const VolumeManifest& each) {
    return std::pair(each.is_last(), each.name.supplement);
  };
  for (const FoundVolume& volume : candidate.volumes) {
    if (volume.manifest) {
      const VolumeManifest*& best = by_number[volume.name.number];
      best = best == nullptr || rank(*best) < rank(*volume.manifest) ? &*volume.manifest : best;
    }
  }
  std::vector<const VolumeManifest*> volumes;
  RangeSet<uint64_t> counted;
  for (const auto& [number, volume] : by_number) {
    if (is_dump_volume(number) || volume->triggers.empty() ||
        !(RangeSet<uint64_t>{{volume->triggers}} - counted).empty()) {
      volumes.push_back(volume);
      counted.add(volume->triggers);
    }
  }
  return volumes;
}

}  // namespace

std::optional<Duration> clock_offset_of(const RunCandidate& candidate) {
  for (const FoundVolume& volume : candidate.volumes) {
    if (volume.manifest && volume.manifest->configuration) {
      if (const Result<Duration> offset = clock_offset_in(*volume.manifest->configuration)) {
        return *offset;
      }
    }
  }
  return std::nullopt;
}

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
  summary.clock_offset = clock_offset_of(candidate);
  summary.comment = newest->run.comment;
  summary.samples = newest->has_samples() && stock.released_records().empty() ? summary.samples
                                                                              : RunSummary::Samples::released;
  summary.is_cut_short = newest->run.is_cut_short;
  for (const VolumeManifest* volume : counted_volumes(candidate)) {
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

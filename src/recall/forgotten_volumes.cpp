#include "recall/forgotten_volumes.h"

#include <ranges>

namespace pluck {
namespace {

/// Those from before the latest salvage that the storage nodes should still have a part of.
RangeSet<RunNumber> runs_in_doubt(const LogState& state) {
  if (state.skipped.empty()) {
    return {};
  }
  return RangeSet<RunNumber>{{{RunNumber{1}, state.skipped.ranges.back().end}}} - state.skipped -
         state.released;
}

std::vector<std::filesystem::path> known_folders(const LogState& state) {
  std::set<std::filesystem::path> paths;
  std::ranges::transform(state.volumes.folders, std::inserter(paths, paths.end()), &ArchiveFolder::path);
  for (const ArchivePlace& place : state.archives) {
    std::ranges::transform(place.folders, std::inserter(paths, paths.end()), &ArchiveFolder::path);
  }
  return {paths.begin(), paths.end()};
}

Result<Bytes> read_from_any_history(Shelves& shelves, RunNumber run, ClusterId cluster,
                                    const VolumeShelf::Sought& sought) {
  if (const std::shared_ptr<const RunPlace> listed = shelves.last_place_of(run)) {
    if (Result<Bytes> bytes = shelves.of(listed).read(sought)) {
      return bytes;
    }
  }
  const auto place = std::make_shared<RunPlace>();
  place->run = run;
  place->is_own = [cluster](const FoundVolume& volume) { return volume.name.cluster == cluster; };
  return shelves.of(place).read(sought);
}

}  // namespace

void ForgottenVolumes::get(const LogState& state, const BlobRef& blob, ByteRange range, Duration patience,
                           BlobSource::GetCallback done) {
  const RangeSet<RunNumber> runs = runs_in_doubt(state);
  const VolumeShelf::Sought sought{.ref = blob, .range = range, .is_thorough = true, .checks_whole = true};
  const auto ask = [runs, sought, cluster = state.lineage.cluster](Shelves& shelves) {
    Result<Bytes> best = loss("the archive has no good copy");
    for (const auto [first, end] : runs.ranges | std::views::reverse) {
      for (RunNumber after = end; after > first && !best; after = after - 1) {
        if (Result<Bytes> bytes = read_from_any_history(shelves, after - 1, cluster, sought);
            !is_lost(bytes)) {
          best = std::move(bytes);
        }
      }
    }
    return best;
  };
  const auto best = std::make_shared<Result<Bytes>>(loss("the archive has no good copy"));
  const auto take = [best](const std::filesystem::path& /*folder*/, Result<Bytes> bytes) {
    if (!is_lost(bytes)) {
      *best = std::move(bytes);
    }
    return best->has_value();
  };
  threads_.ask<Bytes>(runs.empty() ? std::vector<std::filesystem::path>() : known_folders(state), patience,
                      {ask, take, [best, done = std::move(done)] { done(*best); }});
}

}  // namespace pluck

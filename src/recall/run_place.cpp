#include "recall/run_place.h"

#include <fmt/ranges.h>

#include "log/archive_places.h"
#include "log/freed_pages.h"
#include "log/hole.h"

namespace pluck {
namespace {

/// A run's dumps that are open, or wait for the archivers.
struct StoredDumps {
  std::set<DumpSeries> series;
  RangeSet<uint64_t> triggers;  ///< It may have others too.

  StoredDumps(const LogState& state, RunNumber run) : triggers(open_dumps_of(state, run)) {
    for (const OpenDump& dump : state.dumps.open) {
      if (run_of(dump.accepted.trigger) == run) {
        series.insert(DumpSeries::of(volume_id(run, dump.volume), dump.run_id));
      }
    }
    for (const LoggedVolume& volume : state.volumes.dumps) {
      if (run_of(volume.id) == run) {
        series.insert(DumpSeries::of(volume.id, state.lineage.id_of(run)));
        triggers.add(volume.triggers);
      }
    }
  }
};

DueVolumes due_volumes(const LogState& state, RunNumber run) {
  const auto is_its = [run](const LoggedVolume& volume) { return run_of(volume.id) == run; };
  if (has_stopped(state, run) && std::ranges::none_of(state.volumes.waiting, is_its) &&
      StoredDumps(state, run).series.empty()) {
    return std::nullopt;
  }
  const VolumeId zero = volume_id(run, 0);
  RangeSet<uint64_t> numbers;
  for (const Range<VolumeId> archived : state.volumes.archived.ranges) {
    if (const auto own = archived & Range<VolumeId>{zero + 1, volumes_of(run).end}; !own.empty()) {
      numbers.add({own.begin - zero, own.end - zero});
    }
  }
  return numbers;
}

}  // namespace

bool RunPlace::has_any(const std::function<void()>& look) const {
  const auto has_own = [this](const FolderSearch& search) {
    return search.volumes && std::ranges::any_of(*search.volumes, is_own);
  };
  // The newest of an era may be of a history that was given up.
  const auto has_others = [](const FolderSearch& search) {
    return search.volumes && !search.volumes->empty();
  };
  const std::vector<FolderSearch> newest = search_folders(folders, run, patience, look, SearchDepth::newest);
  return std::ranges::any_of(newest, has_own) ||
         (std::ranges::any_of(newest, has_others) &&
          std::ranges::any_of(search_folders(folders, run, patience, look), has_own));
}

InArchive in_archive(std::shared_ptr<const RunPlace> place) {
  const std::vector<std::string> folders(place->folders.begin(), place->folders.end());
  if (folders.empty()) {
    return {std::move(place), "an archive",
            [] { return "the log has forgotten its folders; give one with --archive"; }};
  }
  return {place, fmt::format("the archive in {}", fmt::join(folders, " and ")),
          [place] { return place->take_stock().why_data_is_absent(); }};
}

std::shared_ptr<RunPlace> place_in_history(const LogState& state, RunNumber run) {
  auto place = std::make_shared<RunPlace>();
  place->run = run;
  std::ranges::copy(folders_of(state, run), std::back_inserter(place->folders));
  // Version 1 gave neither a cluster nor a run an identity.
  place->is_own = [lineage = state.lineage](const FoundVolume& volume) {
    return volume.manifest && (volume.name.cluster == ClusterId{}
                                   ? lineage.eras.empty() || volume.name.run < lineage.eras.front().first_run
                                   : lineage.includes(volume.manifest->run.position()));
  };
  place->as_of = state.lineage.position({});
  place->known_eras = state.lineage.eras.size();
  place->pages = state.archived_pages;
  place->freed = freed_pages(state);
  place->given_up = state.volumes.freed.given_up_pages;
  return place;
}

std::shared_ptr<InArchive> locate_archived(const Head& head, RunNumber run, Duration patience) {
  const LogState& state = head.state;
  if (folders_of(state, run).empty() && !state.archived.contains(run) &&
      !state.volumes.archived.overlaps(volumes_of(run))) {
    return nullptr;
  }
  const DueVolumes due = due_volumes(state, run);
  const std::shared_ptr<RunPlace> place = place_in_history(state, run);
  place->patience = patience;
  place->as_of.place = head.place;
  const StoredDumps stored(state, run);
  place->stored_dumps = stored.series;
  place->take_stock = [folders = place->folders, run, patience, lineage = state.lineage, due, stored] {
    const std::vector<FolderSearch> searches = search_folders(folders, run, patience, [] {});
    return take_stock(own_candidate(candidates_among(searches, lineage), lineage), searches, due,
                      stored.triggers);
  };
  auto archive = std::make_shared<InArchive>(in_archive(place));
  archive->is_whole = !due;
  return archive;
}

}  // namespace pluck

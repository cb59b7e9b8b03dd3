#include "log/archive_places.h"

#include <ranges>

#include "format/codec.h"

namespace pluck {

std::vector<std::string> folders_of(const LogState& state, RunNumber run) {
  std::vector<std::string> paths;
  for (const ArchivePlace& place : state.archives | std::views::reverse) {
    const auto of_later_pairs = std::ssize(paths);
    for (const ArchiveFolder& folder : place.folders) {
      if (place.runs.contains(run) && std::ranges::count(paths, folder.path) == 0) {
        paths.push_back(folder.path);
      }
    }
    std::sort(paths.begin() + of_later_pairs, paths.end());
  }
  return paths;
}

bool is_noted_in(const LogState& state, RunNumber run, std::span<const ArchiveFolder> pair) {
  return std::ranges::any_of(state.archives, [&](const ArchivePlace& place) {
    return place.runs.contains(run) && std::ranges::is_permutation(place.folders, pair);
  });
}

uint64_t archived_records(const LogState& state) {
  return state.archived.contains(state.run) ? state.counts.saved : state.volumes.records;
}

void note_paths(LogState& state, std::span<const ArchiveFolder> folders) {
  for (ArchivePlace& place : state.archives) {
    for (ArchiveFolder& folder : place.folders) {
      if (const auto same = std::ranges::find(folders, folder.id, &ArchiveFolder::id);
          same != folders.end()) {
        folder = *same;
      }
    }
  }
}

void note_volume_in(LogState& state, RunNumber run, std::vector<ArchiveFolder> pair) {
  note_paths(state, pair);
  std::ranges::sort(pair, {}, &ArchiveFolder::id);
  ArchivePlace latest{std::move(pair), {{{run, run + 1}}}};
  for (ArchivePlace& place : state.archives) {
    if (place.folders == latest.folders) {
      latest.runs.add(std::exchange(place.runs, {}));
    }
  }
  std::erase_if(state.archives, [](const ArchivePlace& place) { return place.runs.empty(); });
  state.archives.push_back(std::move(latest));
  while (state.archives.size() > 1 &&
         encode(state.archives, stored_version).size() > max_archive_places_bytes) {
    state.archives.erase(state.archives.begin());
  }
}

void note_archived(LogState& state, RunNumber run, std::vector<ArchiveFolder> pair) {
  note_paths(state, pair);
  if (!is_noted_in(state, run, pair)) {
    for (ArchivePlace& place : state.archives) {
      place.runs.remove({run, run + 1});
    }
  }
  note_volume_in(state, run, std::move(pair));
}

bool are_at(std::span<const ArchiveFolder> folders, std::span<const std::filesystem::path> paths) {
  return std::ranges::is_permutation(
      folders, paths, {}, [](const ArchiveFolder& each) { return std::filesystem::path(each.path); });
}

}  // namespace pluck

#include "log/archive_places.h"

#include "format/codec.h"

namespace pluck {

const ArchivePlace* place_of(const LogState& state, RunNumber run) {
  const auto place =
      std::ranges::find_if(state.archives, [&](const ArchivePlace& each) { return each.runs.contains(run); });
  return place == state.archives.end() ? nullptr : &*place;
}

uint64_t archived_records(const LogState& state) {
  return state.archived.contains(state.run) ? state.counts.saved : state.volumes.records;
}

void note_archived(LogState& state, RunNumber run, std::vector<ArchiveFolder> folders) {
  std::ranges::sort(folders, {}, &ArchiveFolder::id);
  ArchivePlace latest{std::move(folders), {{{run, run + 1}}}};
  for (ArchivePlace& place : state.archives) {
    for (ArchiveFolder& folder : place.folders) {
      if (const auto same = std::ranges::find(latest.folders, folder.id, &ArchiveFolder::id);
          same != latest.folders.end()) {
        folder = *same;
      }
    }
    place.runs.remove({run, run + 1});
    if (place.folders == latest.folders) {
      latest.runs.add(std::exchange(place.runs, {}));
    }
  }
  std::erase_if(state.archives, [](const ArchivePlace& place) { return place.runs.empty(); });
  state.archives.push_back(std::move(latest));
  while (state.archives.size() > 1 && encode(state.archives).size() > max_archive_places_bytes) {
    state.archives.erase(state.archives.begin());
  }
}

}  // namespace pluck

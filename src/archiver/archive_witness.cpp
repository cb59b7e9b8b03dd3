#include "archiver/archive_witness.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <thread>

#include "archive/folder_worker.h"
#include "note/note_file.h"
#include "recall/folder_reader.h"
#include "storage/mount_guard.h"
#include "storage/stamp_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Both folders together stay within the 10 s for which a cold start waits for a silent host.
constexpr Duration patience = 4s;
constexpr Duration pause_for_a_neighbour = 20ms;
constexpr int most_tries = 50;

auto reach_of(const HostNote& note) {
  return std::pair(note.run, note.committed);
}

/// A volume ends with a committed page.
std::optional<HostNote> note_in(const FoundVolume& volume) {
  if (!volume.manifest) {
    return std::nullopt;
  }
  const RunVolumes pooled({volume});
  OpenArchiveFiles files;
  const Result<Page> last = FolderReader(pooled, files).read_page(volume.manifest->run.head);
  if (!last || last->header.state.lineage.eras.empty()) {
    return std::nullopt;
  }
  return note_of(last->header.state, {last->header.epoch, last->header.number});
}

/// Of those that went on from the stamp, or have numbers that it has yet to use.
std::optional<HostNote> newest_note_in(const fs::path& folder, const StorageOrders& stamp) {
  const ReadingApart apart(folder, patience);
  const Result<std::vector<RunNumber>> runs = archived_runs(folder);
  if (!runs) {
    spdlog::warn(
        "this host has no note, and cannot tell from the archive whether its folders are a backup: {}",
        runs.error().message);
    return std::nullopt;
  }
  const auto is_own = [&](const VolumeName& name) { return name.cluster == stamp.lineage.cluster; };
  std::optional<HostNote> newest;
  for (const RunNumber run : *runs | std::views::reverse) {
    if (newest || run < stamp.latest_run) {
      break;
    }
    if (std::ranges::none_of(volumes_of(folder, run).value_or(std::vector<VolumeName>()), is_own)) {
      continue;
    }
    for (const FoundVolume& volume :
         search_folder(folder, run, SearchDepth::newest).volumes.value_or(std::vector<FoundVolume>())) {
      std::optional<HostNote> note = is_own(volume.name) ? note_in(volume) : std::nullopt;
      if (!note) {
        continue;
      }
      note->lineage.learn(stamp.lineage);
      const bool is_news = note->run > stamp.latest_run ||
                           (note->committed > stamp.as_of && note->lineage.includes(stamp.position()));
      if (is_news && (!newest || reach_of(*newest) < reach_of(*note))) {
        newest = std::move(note);
      }
    }
  }
  return newest;
}

std::optional<StorageOrders> newest_stamp_on(const Config& config, const std::string& host) {
  std::optional<StorageOrders> newest;
  for (const Node& node : config.nodes_of(Role::storage)) {
    for (FolderStamp& stamp :
         node.host == host ? read_stamps(blob_folder(node)) : std::vector<FolderStamp>()) {
      if (!stamp.orders.lineage.eras.empty() && (!newest || newest->as_of < stamp.orders.as_of)) {
        newest = std::move(stamp.orders);
      }
    }
  }
  return newest;
}

}  // namespace

void take_note_from_archive(const Config& config, const Node& node) {
  const fs::path path = note_path(config, node.host);
  const auto lacks_note = [&] {
    const Result<std::optional<HostNote>> note = read_note(path);
    return note && !note->has_value();
  };
  const std::optional<StorageOrders> stamp = config.archive.is_on() && node.role != Role::link && lacks_note()
                                                 ? newest_stamp_on(config, node.host)
                                                 : std::nullopt;
  if (!stamp) {
    return;
  }
  std::optional<HostNote> newest;
  for (const fs::path& folder : config.archive.dirs) {
    if (std::optional<HostNote> note = newest_note_in(folder, *stamp);
        note && (!newest || reach_of(*newest) < reach_of(*note))) {
      newest = std::move(note);
    }
  }
  // The host's other nodes do the same, and only one may write at a time.
  for (int tries = 0; newest && tries < most_tries && lacks_note(); ++tries) {
    if (consult_note(path, newest).has_taken) {
      spdlog::info("this host has no note; the archive tells of run {} and log page {}", newest->run,
                   newest->committed.page);
      return;
    }
    std::this_thread::sleep_for(pause_for_a_neighbour);
  }
}

}  // namespace pluck

#include "recall/volume_search.h"

#include <future>
#include <map>
#include <ranges>
#include <set>
#include <thread>

#include "archive/folder_worker.h"
#include "archive/path_facts.h"
#include "recall/bad_blocks.h"
#include "recall/folder_reader.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;

constexpr Duration look_every = 20ms;
/// For a second folder, which is needed only if the first is damaged.
constexpr Duration patience_with_spare = 3s;

bool lacks_manifest(const fs::path& volume) {
  return is_absent(volume / manifest_file_name);
}

/// The volumes that one era closed.
struct Branch {
  VolumeName newest;
  std::optional<DetectorTime> started_at;  ///< The run, by that volume's manifest.
  Lineage lineage;       ///< Of that volume's last page. Empty if it is not needed, or cannot be read.
  bool goes_on = false;  ///< By that volume's manifest.

  bool has(const FoundVolume& volume) const {
    const VolumeName& name = volume.name;
    if (name.cluster == newest.cluster && name.era == newest.era) {
      return true;
    }
    // It gives no data, and the run lacks its end whether or not this is the volume that follows.
    if (goes_on && !volume.manifest && !volume.is_unfinished && name.cluster == newest.cluster &&
        name.number > newest.number) {
      return true;
    }
    if (!started_at || (name.number >= newest.number && !is_dump_volume(name.number))) {
      return false;
    }
    return volume.manifest ? volume.manifest->run.started_at == started_at &&
                                 lineage.includes(volume.manifest->run.position())
                           : lineage.includes({name.cluster, name.era, {}});
  }
};

/// Adds the eras that the oldest pages of this history's volumes list. Says whether there were any.
bool learn_from_pages(Lineage& lineage, std::span<const FoundVolume> volumes) {
  std::vector<FoundVolume> own;
  std::ranges::copy_if(volumes, std::back_inserter(own), [&](const FoundVolume& volume) {
    return volume.manifest && lineage.includes(volume.manifest->run.position());
  });
  const RunVolumes pooled(std::move(own));
  OpenArchiveFiles files;
  FolderReader reader(pooled, files);
  for (size_t next = 1; next < max_eras; ++next) {
    const std::optional<Page> last_of_era =
        reader.newest_page({{}, lineage.eras.at(next).after.page + 1}).value_or(std::nullopt);
    if (last_of_era && lineage.learn(last_of_era->header.state.lineage)) {
      return true;
    }
  }
  return false;
}

/// Any page that the volume's era wrote has its lineage.
std::optional<Page> newest_page_of_era(const FoundVolume& newest, std::span<const FoundVolume> volumes) {
  std::vector<FoundVolume> own;
  std::ranges::copy_if(volumes, std::back_inserter(own), [&](const FoundVolume& volume) {
    return volume.name.cluster == newest.name.cluster && volume.name.era == newest.name.era;
  });
  const RunVolumes pooled(std::move(own));
  OpenArchiveFiles files;
  BadBlocks bad_blocks(newest.path.parent_path());
  FolderReader reader(pooled, files, &bad_blocks);
  if (Result<Page> head = reader.read_page(newest.manifest->run.head)) {
    return std::move(*head);
  }
  return reader.newest_page({{}, newest.manifest->pages.end}).value_or(std::nullopt);
}

/// A manifest has only its own era, and a page only the latest. `known` may be of any histories. It saves
/// reading pages, and gains this one.
Lineage lineage_of(const FoundVolume& newest, std::span<const FoundVolume> volumes,
                   std::vector<Lineage>& known) {
  if (!newest.manifest) {
    return {};
  }
  const ReadingApart apart(newest.folder);
  const RunInfo& run = newest.manifest->run;
  Lineage lineage = newest_page_of_era(newest, volumes).value_or(Page{}).header.state.lineage;
  const auto lacks_eras_of_run = [&] {
    for (const Lineage& other : known) {
      lineage.learn(other);
    }
    return !lineage.is_whole() && lineage.eras.front().after.page >= run.first_page;
  };
  while (lacks_eras_of_run() && learn_from_pages(lineage, volumes)) {
  }
  return known.emplace_back(std::move(lineage));
}

auto rank(const FoundVolume& volume) {
  return std::tuple(!volume.is_unfinished, volume.manifest.has_value(), !is_dump_volume(volume.name.number),
                    volume.name.supplement == 0, volume.name.number);
}

/// Each with its newest volume.
std::vector<std::pair<Branch, const FoundVolume*>> branches_of(std::span<const FoundVolume> volumes,
                                                               std::vector<Lineage> known) {
  std::map<std::pair<ClusterId, EraId>, const FoundVolume*> newest;
  for (const FoundVolume& volume : volumes) {
    if (!volume.is_unfinished) {
      const FoundVolume*& best = newest[{volume.name.cluster, volume.name.era}];
      best = best == nullptr || rank(volume) > rank(*best) ? &volume : best;
    }
  }
  std::vector<std::pair<Branch, const FoundVolume*>> branches;
  branches.reserve(newest.size());
  for (const auto& [origin, volume] : newest) {
    branches.emplace_back(
        Branch{volume->name,
               volume->manifest ? std::optional(volume->manifest->run.started_at) : std::nullopt,
               newest.size() > 1 ? lineage_of(*volume, volumes, known) : Lineage{},
               volume->manifest && !volume->manifest->is_last() && !is_dump_volume(volume->name.number)},
        volume);
  }
  return branches;
}

}  // namespace

FolderSearch search_folder(const fs::path& folder, RunNumber run, SearchDepth depth) {
  if (const PathFacts facts = look_at(folder); !facts.is_folder()) {
    return {folder, failure("cannot read {}: {}", folder.native(),
                            facts.exists() ? "it is no folder"
                                           : std::generic_category().message(static_cast<int>(facts.error)))};
  }
  const auto load = [&](const std::vector<VolumeName>& names) {
    std::vector<FoundVolume> volumes;
    std::set<std::tuple<ClusterId, EraId, bool>> told;
    for (const VolumeName& name : names | std::views::reverse) {
      if (told.contains({name.cluster, name.era, is_dump_volume(name.number)})) {
        continue;
      }
      const fs::path path = find_volume(folder, name);
      FoundVolume& volume = volumes.emplace_back(folder, path, name, load_volume_manifest(folder, name));
      volume.is_unfinished = !volume.manifest && lacks_manifest(path);
      if (depth == SearchDepth::newest && volume.manifest && name.supplement == 0) {
        told.emplace(name.cluster, name.era, is_dump_volume(name.number));
      }
    }
    std::ranges::reverse(volumes);
    return volumes;
  };
  return {folder, volumes_of(folder, run).map(load)};
}

Result<std::vector<FoundVolume>> find_loose_volumes(const fs::path& folder) {
  const Result<std::vector<std::string>> names = lacks_manifest(folder) ? names_in(folder) : std::vector{""s};
  PLUCK_TRY(names);
  std::vector<FoundVolume> volumes;
  for (const std::string& name : *names) {
    const fs::path path = name.empty() ? folder : folder / name;
    if (look_at(path / manifest_file_name).exists()) {
      const Result<VolumeManifest> manifest = load_manifest_in(path);
      volumes.push_back({folder, path, manifest ? manifest->name : VolumeName{}, manifest});
    }
  }
  return volumes;
}

std::vector<FolderSearch> search_folders(std::span<const fs::path> folders, RunNumber run, Duration patience,
                                         const std::function<void()>& look, SearchDepth depth) {
  std::vector<std::future<FolderSearch>> answers;
  std::vector<FolderSearch> searches;
  for (const fs::path& folder : folders) {
    std::packaged_task<FolderSearch()> task([folder, run, depth, patience] {
      // It outlasts the wait below.
      const ReadingApart apart(folder, std::min<Duration>(patience, 24h) + patience_with_spare);
      return search_folder(folder, run, depth);
    });
    answers.push_back(task.get_future());
    std::thread(std::move(task)).detach();
    searches.push_back({folder, failure("{} does not answer", folder.native())});
  }
  const auto now = [] { return std::chrono::steady_clock::now(); };
  const auto is_awaited = [](const std::future<FolderSearch>& answer) { return answer.valid(); };
  const auto is_sound = [](const FoundVolume& volume) { return volume.manifest.has_value(); };
  for (Instant deadline = now() + patience; std::ranges::any_of(answers, is_awaited) && now() < deadline;) {
    look();
    for (size_t place = 0; place < answers.size(); ++place) {
      if (is_awaited(answers[place]) && answers[place].wait_for(look_every) == std::future_status::ready) {
        const FolderSearch& search = searches[place] = answers[place].get();
        if (search.volumes && std::ranges::any_of(*search.volumes, is_sound)) {
          deadline = std::min(deadline, now() + patience_with_spare);
        }
      }
    }
  }
  return searches;
}

const VolumeManifest* RunCandidate::newest_manifest() const {
  const VolumeManifest* last = nullptr;
  for (const FoundVolume& volume : volumes) {
    VolumeName supplemented = volume.name;
    supplemented.supplement = newest.supplement;
    if (supplemented == newest && volume.manifest && (last == nullptr || last->name < volume.name)) {
      last = &*volume.manifest;
    }
  }
  return last;
}

std::vector<RunCandidate> candidates_among(std::span<const FolderSearch> searches, const Lineage& known) {
  std::vector<FoundVolume> volumes;
  for (const FolderSearch& search : searches) {
    if (search.volumes) {
      volumes.insert(volumes.end(), search.volumes->begin(), search.volumes->end());
    }
  }
  std::ranges::stable_sort(volumes, {}, [](const FoundVolume& volume) { return volume.name.number; });
  const auto branches = branches_of(volumes, {known});
  std::vector<RunCandidate> candidates;
  for (const auto& [branch, newest] : branches) {
    const auto goes_on_from_it = [volume = newest](const Branch& other) {
      return other.newest != volume->name && other.has(*volume);
    };
    if (std::ranges::none_of(branches | std::views::keys, goes_on_from_it)) {
      RunCandidate& candidate =
          candidates.emplace_back(RunCandidate{.newest = branch.newest,
                                               .has = std::bind_front(&Branch::has, branch),
                                               .last_era = branch.newest.era});
      std::ranges::copy_if(volumes, std::back_inserter(candidate.volumes), candidate.has);
      if (is_dump_volume(branch.newest.number)) {
        candidate.newest = std::ranges::max_element(candidate.volumes, {}, rank)->name;
      }
    }
  }
  return candidates;
}

}  // namespace pluck

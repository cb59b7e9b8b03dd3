#include "recall/volume_search.h"

#include <future>
#include <map>
#include <thread>

#include "recall/folder_reader.h"
#include "recall/listed_eras.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;

constexpr Duration look_every = 20ms;
/// For a second folder, which is needed only if the first is damaged.
constexpr Duration patience_with_spare = 3s;

bool lacks_manifest(const fs::path& volume) {
  std::error_code error;
  return !fs::exists(volume / manifest_file_name, error) && !error;
}

/// The volumes that one era closed.
struct Branch {
  const FoundVolume* newest = nullptr;
  Lineage lineage;  ///< Of that volume's last page. Empty if it is not needed, or cannot be read.

  bool has(const FoundVolume& volume) const {
    const VolumeName& name = volume.name;
    if (name.cluster == newest->name.cluster && name.era == newest->name.era) {
      return true;
    }
    if (!newest->manifest || name.number >= newest->name.number) {
      return false;
    }
    return volume.manifest ? volume.manifest->run.started_at == newest->manifest->run.started_at &&
                                 may_include(lineage, volume.manifest->run.position())
                           : lineage.includes({name.cluster, name.era, {}});
  }
};

/// A manifest has only its own era.
Lineage lineage_of(const FoundVolume& newest, std::span<const FoundVolume> volumes) {
  if (!newest.manifest) {
    return {};
  }
  const BlobRef& head = newest.manifest->run.head;
  const RunVolumes pooled({volumes.begin(), volumes.end()});
  OpenArchiveFiles files;
  return FolderReader(pooled, files)
      .read_page(head)
      .map([](const Page& page) { return page.header.state.lineage; })
      .value_or(Lineage{});
}

std::vector<Branch> branches_of(std::span<const FoundVolume> volumes) {
  const auto rank = [](const FoundVolume& volume) {
    return std::tuple(volume.manifest.has_value(), volume.name.supplement == 0, volume.name.number);
  };
  std::map<std::pair<ClusterId, EraId>, const FoundVolume*> newest;
  for (const FoundVolume& volume : volumes) {
    if (!volume.is_unfinished) {
      const FoundVolume*& best = newest[{volume.name.cluster, volume.name.era}];
      best = best == nullptr || rank(volume) > rank(*best) ? &volume : best;
    }
  }
  std::vector<Branch> branches;
  branches.reserve(newest.size());
  for (const auto& [origin, volume] : newest) {
    branches.push_back({volume, newest.size() > 1 ? lineage_of(*volume, volumes) : Lineage{}});
  }
  return branches;
}

}  // namespace

FolderSearch search_folder(const fs::path& folder, RunNumber run) {
  if (std::error_code error; !fs::is_directory(folder, error)) {
    return {folder,
            failure("cannot read {}: {}", folder.native(), error ? error.message() : "it is no folder")};
  }
  const auto load = [&](const std::vector<VolumeName>& names) {
    std::vector<FoundVolume> volumes;
    for (const VolumeName& name : names) {
      const fs::path path = volume_path(folder, name);
      FoundVolume& volume = volumes.emplace_back(folder, path, name, load_volume_manifest(folder, name));
      volume.is_unfinished = !volume.manifest && lacks_manifest(path);
    }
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
    if (std::error_code ignored; fs::exists(path / manifest_file_name, ignored)) {
      const Result<VolumeManifest> manifest = load_manifest_in(path);
      PLUCK_TRY(manifest);
      volumes.push_back({folder, path, manifest->name, manifest});
    }
  }
  return volumes;
}

std::vector<FolderSearch> search_folders(std::span<const fs::path> folders, RunNumber run, Duration patience,
                                         const std::function<void()>& look) {
  std::vector<std::future<FolderSearch>> answers;
  std::vector<FolderSearch> searches;
  for (const fs::path& folder : folders) {
    std::packaged_task<FolderSearch()> task([folder, run] { return search_folder(folder, run); });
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
  for (VolumeName name = newest;; ++name.supplement) {
    const auto found = std::ranges::find_if(
        volumes, [&](const FoundVolume& volume) { return volume.name == name && volume.manifest; });
    if (found == volumes.end()) {
      return last;
    }
    last = &*found->manifest;
  }
}

std::vector<RunCandidate> candidates_among(std::span<const FolderSearch> searches) {
  std::vector<FoundVolume> volumes;
  for (const FolderSearch& search : searches) {
    if (search.volumes) {
      volumes.insert(volumes.end(), search.volumes->begin(), search.volumes->end());
    }
  }
  std::ranges::stable_sort(volumes, {}, [](const FoundVolume& volume) { return volume.name.number; });
  const std::vector<Branch> branches = branches_of(volumes);
  std::vector<RunCandidate> candidates;
  for (const Branch& branch : branches) {
    const auto goes_on_from_it = [&](const Branch& other) {
      return &other != &branch && other.has(*branch.newest);
    };
    if (std::ranges::none_of(branches, goes_on_from_it)) {
      RunCandidate& candidate = candidates.emplace_back(RunCandidate{.newest = branch.newest->name});
      std::ranges::copy_if(volumes, std::back_inserter(candidate.volumes),
                           std::bind_front(&Branch::has, &branch));
    }
  }
  return candidates;
}

}  // namespace pluck

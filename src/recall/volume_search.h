// Finding a run's volumes in folders, and telling apart the runs that share its number.
#pragma once

#include <functional>
#include <span>

#include "archive/archive_folder.h"

namespace pluck {

/// One folder's copy of a volume.
struct FoundVolume {
  std::filesystem::path folder;
  std::filesystem::path path;  ///< Its own folder.
  VolumeName name;
  Result<VolumeManifest> manifest;
  bool is_unfinished = false;  ///< It has no manifest.
};

/// What one folder has under a run's number.
struct FolderSearch {
  std::filesystem::path folder;
  Result<std::vector<FoundVolume>> volumes;
};

enum class SearchDepth : uint8_t {
  all,
  newest  ///< Of each era, the volumes from the last sound one on. That is enough to tell the candidates.
};

FolderSearch search_folder(const std::filesystem::path& folder, RunNumber run,
                           SearchDepth depth = SearchDepth::all);
/// Searches them side by side, since a mount may hang. It gives up on one after `patience`, or sooner once
/// another has volumes, and leaves that one's thread behind. Meanwhile it calls `look` many times a second.
std::vector<FolderSearch> search_folders(std::span<const std::filesystem::path> folders, RunNumber run,
                                         Duration patience, const std::function<void()>& look,
                                         SearchDepth depth = SearchDepth::all);

/// For volumes that were taken out of their archive, as from a tape: the folder itself, or those in it, if
/// they have a manifest. Only that tells a volume's run, so one that is damaged has the run 0.
Result<std::vector<FoundVolume>> find_loose_volumes(const std::filesystem::path& folder);

/// The volumes of one cluster's run, in one of its histories.
struct RunCandidate {
  std::vector<FoundVolume> volumes;  ///< Ascending by number.
  VolumeName newest;                 ///< Of those with a manifest, and with a sound one if there is any.
  ///< It is one of dumps only if there is no other kind.
  std::function<bool(const FoundVolume&)> has;  ///< Also tells of those that the search has left out.
  EraId last_era;  ///< A dump may have been saved in a later one than the newest volume's.

  /// Null if no manifest can be read.
  const VolumeManifest* newest_manifest() const;
  std::string origin() const { return fmt::format("{:016x}-{:016x}", newest.cluster, last_era); }
};

/// A volume that was closed before two histories parted belongs to both. One without a manifest makes no
/// candidate by itself. Volumes of two eras are of one candidate only if their pages, or `known`, show that
/// one era followed from the other.
std::vector<RunCandidate> candidates_among(std::span<const FolderSearch> searches, const Lineage& known = {});

}  // namespace pluck

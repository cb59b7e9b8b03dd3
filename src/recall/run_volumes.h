#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "recall/volume_search.h"

namespace pluck {

/// The files of a run's volumes, pooled. It opens none, so threads and forked processes may share it.
class RunVolumes {
 public:
  struct File {
    std::string path;
    const FoundVolume* volume = nullptr;
    const VolumeFile* listed = nullptr;
  };

  explicit RunVolumes(std::vector<FoundVolume> volumes, std::vector<std::string> problems = {});

  std::span<const File> files() const { return files_; }
  /// In the order of files(), which is that of the folders within a volume.
  absl::InlinedVector<const File*, 2> files_that_may_hold(const BlobId& id) const;
  /// For each folder, the volumes that it lacks or whose manifests cannot be read.
  const std::vector<std::string>& problems() const { return problems_; }

  /// A reader lists a lost pack's samples as missing before it begins a record, by whether it can read the
  /// pack's index. So once there is damage, each pack is checked whole before any part of it is returned.
  bool checks_whole_blobs() const { return checks_whole_blobs_; }
  void check_whole_blobs() const { checks_whole_blobs_ = true; }

 private:
  struct Span {
    uint64_t first = 0;
    uint64_t last = 0;
    uint64_t reach = 0;  ///< The highest `last` of this and the earlier ones.
    const File* file = nullptr;
  };

  std::vector<FoundVolume> volumes_;
  std::vector<std::string> problems_;
  std::vector<File> files_;
  absl::flat_hash_map<uint64_t, std::vector<Span>> spans_;  ///< By writer, ascending.
  mutable std::atomic<bool> checks_whole_blobs_ = false;
};

/// What these folders have of the candidate, and what they lack.
InArchive take_stock(RunCandidate candidate, std::span<const FolderSearch> searches);

/// The run as that history of its cluster has archived it. Null if it has not.
std::shared_ptr<const InArchive> find_archived(const LogState& state, RunNumber run, Duration patience,
                                               const std::function<void()>& look);

}  // namespace pluck

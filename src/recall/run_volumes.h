#pragma once

#include <absl/container/flat_hash_map.h>

#include "recall/volume_search.h"

namespace pluck {

/// The files of some volumes of a run, pooled. It opens none.
class RunVolumes {
 public:
  struct File {
    std::string path;
    const FoundVolume* volume = nullptr;
    const VolumeFile* listed = nullptr;
  };

  explicit RunVolumes(std::vector<FoundVolume> volumes, std::vector<std::string> problems = {});
  RunVolumes(const RunVolumes&) = delete;
  RunVolumes& operator=(const RunVolumes&) = delete;

  std::span<const File> files() const { return files_; }
  /// In the order of files(), which is that of the folders within a volume.
  absl::InlinedVector<const File*, 2> files_that_may_hold(const BlobId& id) const;
  /// For each folder, the volumes whose manifests cannot be read, and those that it lacks, unless two others
  /// have them.
  const std::vector<std::string>& problems() const { return problems_; }
  /// The first of those, in one text.
  std::string lacks() const;
  /// The numbers of the records whose volumes have no samples, since the run was released before.
  RangeSet<uint64_t> released_records() const;
  /// Names both kinds, for a reader that has missed something.
  std::string why_data_is_absent() const;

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
};

/// The numbers of a run's volumes that are archived, or nothing if all are.
using DueVolumes = std::optional<RangeSet<uint64_t>>;

/// What these folders have of the candidate, and what they lack. The dumps among `stored_dumps` are not due.
RunVolumes take_stock(RunCandidate candidate, std::span<const FolderSearch> searches,
                      const DueVolumes& due = {}, const RangeSet<uint64_t>& stored_dumps = {});

/// The run as that history of its cluster has archived it.
RunCandidate own_candidate(std::vector<RunCandidate> candidates, const Lineage& lineage);

}  // namespace pluck

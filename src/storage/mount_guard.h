// Keeps a storage node off the disk beneath its mount point.
//
// A folder whose disk is not mounted looks just like one that was wiped, and a node would refill it. So each
// host notes, outside the folder, the mount point that held it. Deleting the note is an operator's word that
// the folder has really moved. Until there is a note, /etc/fstab says which mount point to expect.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "core/config.h"
#include "storage/disk.h"

namespace pluck {

std::filesystem::path blob_folder(const Node& node);

/// The mount point of a storage node's folder. Fails, with the cause and the remedy, unless it is the one
/// that is expected.
Result<std::filesystem::path> checked_mount_point(const Config& config, const Node& node);
/// The same check, which nodes of other roles always pass.
Result<> check_mount(const Config& config, const Node& node);

/// Whether `storage_dirs` puts the folders of the node's host in different places.
bool is_meant_to_have_own_disk(const Config& config, const Node& node);
/// If so, the host's other storage nodes whose disks are mounted.
std::vector<Disk::Neighbour> find_neighbours(const Config& config, const Node& node);

/// check_mount() for a node that runs. Any thread may call.
class MountGuard {
 public:
  MountGuard(const Config& config, const Node& node)
      : config_(config), node_(node), folder_(blob_folder(node)) {}

  /// Costs one system call while the folder stays on its filesystem.
  Result<> check();
  /// Checks in full, and brings the note up to date.
  Result<> refresh();

 private:
  const Config& config_;
  const Node& node_;
  const std::filesystem::path folder_;
  std::atomic<dev_t> device_ = 0;
  std::mutex mutex_;
  std::optional<std::filesystem::path> approved_;  ///< The last mount point that passed.
  bool is_noted_ = false;                          ///< Whether its note could be written.
  dev_t note_device_ = 0;                          ///< The filesystem that held the note then.
};

}  // namespace pluck

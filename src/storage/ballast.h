#pragma once

#include <filesystem>
#include <mutex>

#include "storage/disk.h"

namespace pluck {

/// Files that hold bytes and inodes for the log, so that a run can be stopped and released even if something
/// else has filled the filesystem. Any thread may call.
///
/// Whatever filled it may take all that comes free, so no more is given up than one write needs.
class Ballast {
 public:
  explicit Ballast(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Makes up for what is missing, if there is room to spare.
  void replenish(const Disk::Space& space);
  /// The files may be gone, as with their folder.
  void distrust();

  /// These say whether there was any to give up. Packs get only half of the inodes.
  bool free_bytes(uint64_t bytes);
  bool free_inode(Disk::Lane lane);

 private:
  std::filesystem::path file(uint32_t number) const;

  const std::filesystem::path folder_;
  std::mutex mutex_;
  uint32_t whole_files_ = 0;
};

}  // namespace pluck

#pragma once

#include <filesystem>
#include <mutex>

#include "storage/disk.h"

namespace pluck {

/// Files that hold bytes and inodes, so that even if something else fills the filesystem, the last accepted
/// triggers can be saved and the run stopped and released. Packs get a part only. Any thread may call.
///
/// Beside those of a fixed size, one file holds the room that the leader has promised to unsaved triggers.
///
/// Whatever filled the filesystem may take all that comes free, so heavy files shrink by no more than one
/// write needs. Freeing gains nothing once root has used the blocks that are kept for it. So there are spare
/// files too, which are empty but own a few blocks, and become new files by a change of name.
class Ballast {
 public:
  static constexpr uint64_t spare_file_bytes = 32U << 10;

  explicit Ballast(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Makes up for what is missing, if there is room. Returns the bytes that packs could get.
  uint64_t replenish(const Disk::Space& space);
  /// Resizes the file for promised room, as far as the filesystem allows.
  void keep(uint64_t bytes);
  uint64_t kept_bytes() const;
  /// The files may be gone, as with their folder.
  void distrust();

  /// These say whether there was any to give up.
  bool free_bytes(uint64_t bytes, Disk::Lane lane);
  bool give_spare_file(const std::filesystem::path& name, Disk::Lane lane);

 private:
  std::filesystem::path file(uint32_t number) const;
  std::filesystem::path kept_file() const { return folder_ / "ballast-promised"; }
  bool make_file(uint32_t number) const;

  const std::filesystem::path folder_;
  std::mutex mutex_;
  uint32_t whole_files_ = 0;
};

}  // namespace pluck

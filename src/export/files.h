// Checksums of whole files, and where they really lie.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "core/files.h"
#include "core/units.h"

namespace pluck {

/// In hexadecimal, as `sha256sum` prints it.
std::string sha256_of_text(std::string_view text);
Result<std::string> sha256_of_file(const std::filesystem::path& file);

/// Which file a name leads to, through any links, and when that last changed.
struct FileState {
  std::pair<dev_t, ino_t> identity;
  uint64_t bytes = 0;
  Duration changed_at{};
  std::optional<Duration> born_at;  ///< Not every file system, or every mount of one, tells it.
  friend bool operator==(const FileState&, const FileState&) = default;

  /// What stays the same through a second mount, which may give the file another device, and as an overlay
  /// may put a layer's number into the upper half of the inode's. Copying a file gives it a new change time.
  std::pair<uint32_t, Duration> stamp() const { return {static_cast<uint32_t>(identity.second), changed_at}; }
  /// Copies on two new disks have the same inode numbers, and one `chmod` gives them the same change time.
  bool was_born_apart_from(const FileState& other) const {
    return born_at && other.born_at && born_at != other.born_at;
  }
};
Result<FileState> state_of_file(const std::filesystem::path& file);

/// Drops a synced file from the page cache, so that the next read comes from its disk.
void drop_from_cache(const std::filesystem::path& file);

/// Whether it exists on a file system that a reboot empties, such as /dev/shm.
bool is_in_memory(const std::filesystem::path& path);
/// Whether one lies on an overlay, as a container's own files do, whose layer seems to be on the other's file
/// system. The layer's path may be out of sight, but an overlay reports the size of the file system beneath
/// it.
bool is_overlay_on_other(const std::filesystem::path& first, const std::filesystem::path& second);
/// Also through two mounts, as of NFS, whose device numbers differ. Finding that out takes a file for a
/// moment in one of them, so this cannot tell it of two read-only mounts.
bool are_one_folder(const std::filesystem::path& first, const std::filesystem::path& second);
/// Whether nothing can tell: both are read-only, and one is of a kind that may make up inode numbers and
/// times.
bool may_be_one_folder(const std::filesystem::path& first, const std::filesystem::path& second);
/// Whether one file is on an overlay, and both have their bytes at the same places of their disks. An overlay
/// may copy just a file's inode when its mode or times change, and go on reading the bytes beneath.
bool is_overlay_of_same_bytes(const std::filesystem::path& first, const std::filesystem::path& second);

}  // namespace pluck

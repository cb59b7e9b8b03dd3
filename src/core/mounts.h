// Which filesystem, and which disks, a path lies on.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/result.h"

namespace pluck {

/// The topmost folder of the filesystem that holds `path`, or that would hold it once it is created. A folder
/// that is bound onto its own filesystem, as systemd does to confine a service, is no mount point here, so
/// the answer is the same inside such a service and outside it.
Result<std::filesystem::path> mount_point_of(const std::filesystem::path& path);

/// The kernel's list of mounts at one moment. Using it touches no disk, so one that hangs delays nobody.
class MountTable {
 public:
  /// The two folders are the kernel's, except in tests.
  explicit MountTable(const std::filesystem::path& mountinfo = "/proc/self/mountinfo",
                      std::filesystem::path sys = "/sys");

  /// Names such as "sda" for what a path without symbolic links lies on, beneath partitions, LVM, encryption
  /// and RAID. A ZFS pool, a disk image, an overlay or a file server counts as one disk of its own.
  std::set<std::string> disks_under(const std::filesystem::path& path) const;
  /// The path, then the disk images that it lies in, and those that they lie in.
  std::vector<std::filesystem::path> with_images(const std::filesystem::path& path) const;
  /// Whether a mount point that mount_point_of() once gave has a filesystem now.
  bool is_mounted(const std::filesystem::path& point) const;

 private:
  struct Mount {
    std::string id;
    std::string parent;  ///< The id of the mount that it was mounted on.
    std::string device;  ///< As "major:minor".
    std::filesystem::path point;
    std::string type;
    std::string source;
  };

  const Mount* find(const std::filesystem::path& path) const;
  /// The mount that the path enters from `outer`, or from outside the list if that is null.
  const Mount* next_on_path(const Mount* outer, const std::filesystem::path& path) const;

  std::vector<Mount> mounts_;
  std::filesystem::path sys_;
};

std::optional<std::string> common_disk(const std::set<std::string>& some,
                                       const std::set<std::string>& others);

/// Whether `path` is `folder` or lies in it, judged by the names alone.
bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder);

}  // namespace pluck

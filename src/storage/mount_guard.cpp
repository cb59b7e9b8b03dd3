#include "storage/mount_guard.h"

#include <mntent.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <fstream>
#include <memory>

#include "core/files.h"
#include "core/mounts.h"
#include "storage/bookmark_file.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// It has two lines: the node's folder, and its mount point.
fs::path note_file(const Config& config, const Node& node) {
  return config.dir / (node.name + ".mount");
}

/// A note about another folder says nothing about the one that is configured now.
std::optional<fs::path> noted_mount(const Config& config, const Node& node) {
  std::ifstream note(note_file(config, node));
  std::string folder;
  std::string point;
  const bool is_noted = std::getline(note, folder) && std::getline(note, point) && folder == node.dir;
  return is_noted ? std::optional<fs::path>(point) : std::nullopt;
}

/// The mount point that /etc/fstab puts between a folder and the filesystem on `point`, where it lies now.
std::optional<fs::path> missing_mount(const fs::path& folder, const fs::path& point) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(_PATH_MNTTAB, "re"), ::endmntent);
  std::error_code ignored;
  const fs::path real_folder = fs::weakly_canonical(folder, ignored);
  std::array<char, 4 * PATH_MAX> line{};
  for (mntent entry{}; table && ::getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr;) {
    // By the names first, since a look at another mount point could hang.
    fs::path listed = (fs::path(entry.mnt_dir) / "").lexically_normal().parent_path();
    if (!listed.is_absolute() || (!lies_in(folder, listed) && !lies_in(real_folder, listed))) {
      continue;
    }
    const fs::path real = fs::weakly_canonical(listed, ignored);
    // A folder that is bound onto its own filesystem shows only in the kernel's list.
    const bool is_bound = ::hasmntopt(&entry, "bind") != nullptr || ::hasmntopt(&entry, "rbind") != nullptr;
    if (lies_in(real_folder, real) && !lies_in(point, real) && !(is_bound && MountTable().is_mounted(real))) {
      return listed;
    }
  }
  return std::nullopt;
}

/// Whether the node's folder has served a cluster, and now shows nothing of that.
bool has_lost_its_files(const Config& config, const Node& node) {
  std::error_code error;
  return fs::exists(bookmark_path(config, node), error) &&
         (!fs::exists(blob_folder(node), error) || fs::is_empty(blob_folder(node), error));
}

/// A disk that is mounted deeper than the noted one is welcome if it has the folder's files: that is how a
/// folder gets a disk of its own. Otherwise they may be hidden beneath it, after a first start without it.
Result<fs::path> mount_within(const std::optional<fs::path>& noted, const Config& config, const Node& node) {
  Result<fs::path> point = mount_point_of(blob_folder(node));
  if (point && noted && !lies_in(*point, *noted)) {
    return failure(
        "its disk is not mounted: {} was on the mount point {}, and is now on {}; mount the disk, or delete "
        "{} "
        "if the folder has really moved",
        node.dir.native(), noted->native(), point->native(), note_file(config, node).native());
  }
  if (point && noted && *point != *noted && has_lost_its_files(config, node)) {
    return failure(
        "a disk has been mounted over its folder: {} was on the mount point {}, and is now empty and on {}; "
        "move the files from beneath that disk onto it, or delete {} if they are really gone",
        node.dir.native(), noted->native(), point->native(), note_file(config, node).native());
  }
  if (const auto missing = point && !noted ? missing_mount(blob_folder(node), *point) : std::nullopt) {
    return failure(
        "its disk is not mounted: {} lies under the mount point {} of {}, where nothing is mounted; mount "
        "the "
        "disk, or take it out of that file",
        node.dir.native(), missing->native(), _PATH_MNTTAB);
  }
  return point;
}

dev_t device_of(const fs::path& folder) {
  struct stat status{};
  return ::stat(folder.c_str(), &status) == 0 ? status.st_dev : 0;
}

}  // namespace

fs::path blob_folder(const Node& node) {
  return node.dir / "blobs";
}

Result<fs::path> checked_mount_point(const Config& config, const Node& node) {
  return mount_within(noted_mount(config, node), config, node);
}

Result<> check_mount(const Config& config, const Node& node) {
  if (node.role == Role::storage) {
    PLUCK_TRY(checked_mount_point(config, node));
  }
  return {};
}

bool is_meant_to_have_own_disk(const Config& config, const Node& node) {
  return std::ranges::any_of(config.nodes_of(Role::storage), [&](const Node& other) {
    return other.host == node.host && other.dir.parent_path() != node.dir.parent_path();
  });
}

std::vector<Disk::Neighbour> find_neighbours(const Config& config, const Node& node) {
  const Result<fs::path> own_point = mount_point_of(blob_folder(node));
  if (!own_point || !is_meant_to_have_own_disk(config, node)) {
    return {};
  }
  const MountTable mounts;
  const std::set<std::string> own_disks = mounts.disks_under(*own_point);
  std::vector<Disk::Neighbour> neighbours;
  for (const Node& other : config.nodes_of(Role::storage)) {
    // By the other's note, since a look at its folder would hang if its disk does.
    const auto point =
        other.host == node.host && other.id != node.id ? noted_mount(config, other) : std::nullopt;
    if (point && mounts.is_mounted(*point)) {
      const bool shares = common_disk(own_disks, mounts.disks_under(*point)).has_value();
      neighbours.push_back({StorageId{other.index}, shares});
    }
  }
  return neighbours;
}

Result<> MountGuard::check() {
  const dev_t device = device_of(folder_);
  return device != 0 && device == device_ ? Result<>() : refresh();
}

Result<> MountGuard::refresh() {
  const std::lock_guard lock(mutex_);
  // Taken first, so that a filesystem which goes away meanwhile is never the one that is approved.
  const dev_t device = device_of(folder_);
  const std::optional<fs::path> noted = noted_mount(config_, node_);
  // A note that has gone or changed together with its own disk is no operator's word.
  const dev_t note_device = device_of(config_.dir);
  const bool trusts_note = !approved_ || (is_noted_ && note_device == note_device_);
  const Result<fs::path> point = mount_within(trusts_note ? noted : approved_, config_, node_);
  device_ = point ? device : 0;
  PLUCK_TRY(point);
  // A node must start on a full disk, so that a run can be released.
  is_noted_ = noted == *point || replace_file(note_file(config_, node_),
                                              fmt::format("{}\n{}\n", node_.dir.native(), point->native()));
  approved_ = *point;
  note_device_ = note_device;
  return {};
}

}  // namespace pluck

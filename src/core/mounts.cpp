#include "core/mounts.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// `device` is a block device's folder in sysfs.
void add_disks(const fs::path& device, std::set<std::string>& disks) {
  std::error_code ignored;
  const fs::path folder = fs::canonical(device, ignored);
  const fs::directory_iterator parts(folder / "slaves", ignored);
  if (parts != fs::directory_iterator()) {
    for (const fs::path& part : parts) {
      add_disks(part, disks);
    }
  } else if (fs::exists(folder / "partition", ignored)) {
    add_disks(folder.parent_path(), disks);
  } else if (!folder.empty()) {
    disks.insert(folder.filename());
  }
}

/// From "server:/export", "user@server:folder" or "//server/share".
std::string_view server_in(std::string_view source) {
  if (source.starts_with("//")) {
    return source.substr(2, source.find('/', 2) - 2);
  }
  const bool has_brackets = source.find('[') < source.find(':');
  source = source.substr(0, source.find(':', has_brackets ? source.find(']') : 0));
  return source.substr(source.find('@') + 1);
}

}  // namespace

std::optional<std::string> common_disk(const std::set<std::string>& some,
                                       const std::set<std::string>& others) {
  const auto disk = std::ranges::find_first_of(some, others);
  return disk == some.end() ? std::nullopt : std::optional(*disk);
}

bool lies_in(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

Result<fs::path> mount_point_of(const fs::path& path) {
  std::error_code error;
  fs::path point = fs::weakly_canonical(path, error);
  struct stat own{};
  while (!error && ::stat(point.c_str(), &own) != 0) {
    if ((errno != ENOENT && errno != ENOTDIR) || !point.has_relative_path()) {
      error.assign(errno, std::generic_category());
    }
    point = point.parent_path();
  }
  if (error) {
    return failure("cannot reach {}: {}", path.native(), error.message());
  }
  struct stat above{};
  while (point.has_relative_path() && ::stat(point.parent_path().c_str(), &above) == 0 &&
         above.st_dev == own.st_dev) {
    point = point.parent_path();
  }
  return point;
}

MountTable::MountTable(const fs::path& mountinfo, fs::path sys) : sys_(std::move(sys)) {
  std::ifstream lines(mountinfo);
  for (std::string line; std::getline(lines, line);) {
    // The fields are those of proc_pid_mountinfo(5). Optional ones end at the dash.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const auto dash = std::ranges::find(fields, "-");
    std::string point;
    if (dash - fields.begin() > 4 && fields.end() - dash > 2 && absl::CUnescape(fields[4], &point)) {
      mounts_.push_back({fields[0], fields[1], fields[2], point, dash[1], dash[2]});
    }
  }
}

const MountTable::Mount* MountTable::find(const fs::path& path) const {
  const Mount* found = nullptr;
  // A list that changed while it was read may have a circle.
  for (size_t depth = 0; depth < mounts_.size(); ++depth) {
    const Mount* inner = next_on_path(found, path);
    if (inner == nullptr) {
      break;
    }
    found = inner;
  }
  return found;
}

/// Of two mounts on one filesystem, the one nearer to the root hides the other.
const MountTable::Mount* MountTable::next_on_path(const Mount* outer, const fs::path& path) const {
  const auto is_on_outer = [&](const Mount& mount) {
    return outer != nullptr
               ? mount.parent == outer->id && &mount != outer
               : mount.parent == mount.id || std::ranges::count(mounts_, mount.parent, &Mount::id) == 0;
  };
  const Mount* first = nullptr;
  for (const Mount& mount : mounts_) {
    if (lies_in(path, mount.point) && is_on_outer(mount) &&
        (first == nullptr || lies_in(first->point, mount.point))) {
      first = &mount;
    }
  }
  return first;
}

bool MountTable::is_mounted(const fs::path& point) const {
  const Mount* mount = find(point);
  // A subvolume has a device number of its own, and no line in the list.
  return mount != nullptr && (mount->point == point || mount->type == "btrfs");
}

std::set<std::string> MountTable::disks_under(const fs::path& path) const {
  const Mount* mount = find(path);
  if (mount == nullptr) {
    return {};
  }
  if (mount->type == "zfs") {
    return {"pool " + mount->source.substr(0, mount->source.find('/'))};
  }
  if (std::set<std::string_view>{"nfs", "nfs4", "cifs", "smb3", "fuse.sshfs"}.contains(mount->type)) {
    return {fmt::format("server {}", server_in(mount->source))};
  }
  std::set<std::string> disks;
  add_disks(sys_ / "dev/block" / mount->device, disks);
  if (disks.empty() && mount->source.starts_with("/dev/")) {
    // Btrfs makes its device numbers up.
    std::error_code ignored;
    add_disks(sys_ / "class/block" / fs::weakly_canonical(mount->source, ignored).filename(), disks);
  }
  if (disks.empty()) {
    disks.insert(fmt::format("{} {}", mount->type, mount->device));
  }
  return disks;
}

std::vector<fs::path> MountTable::with_images(const fs::path& path) const {
  // An image may lie in a folder that its own filesystem has since covered.
  std::set<std::string> seen;
  std::vector<fs::path> paths{path};
  for (size_t next = 0; next < paths.size(); ++next) {
    for (const std::string& disk : disks_under(paths[next])) {
      std::ifstream backing(sys_ / "class/block" / disk / "loop/backing_file");
      if (std::string image; seen.insert(disk).second && std::getline(backing, image)) {
        paths.emplace_back(image);
      }
    }
  }
  return paths;
}

}  // namespace pluck

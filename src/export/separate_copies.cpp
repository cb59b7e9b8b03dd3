#include "export/separate_copies.h"

#include <sys/sysmacros.h>

#include <set>

#include "core/mounts.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

/// Where its files really are, since any may be a symbolic link.
std::set<fs::path> folders_of(const CopyOnDisk& copy) {
  if (copy.files.empty()) {
    return {fs::canonical(copy.folder)};
  }
  std::set<fs::path> folders;
  for (const auto& [path, state] : copy.files) {
    folders.insert(fs::canonical(path).parent_path());
  }
  return folders;
}

/// Whether the test holds for one of each copy's folders.
bool holds_for_any_folders(const CopyOnDisk& first, const CopyOnDisk& second,
                           bool (*test)(const fs::path&, const fs::path&)) {
  const std::set<fs::path> others = folders_of(second);
  return std::ranges::any_of(folders_of(first), [&](const fs::path& folder) {
    return std::ranges::any_of(others, [&](const fs::path& other) { return test(folder, other); });
  });
}

Result<> check_files_differ(const CopyOnDisk& first, const CopyOnDisk& second) {
  if (are_one_folder(first.folder, second.folder)) {
    return failure("{} and {} are the same folder, so there is only one copy", first.folder.native(),
                   second.folder.native());
  }
  std::map<std::pair<uint32_t, Duration>, fs::path> by_stamp;
  for (const auto& [path, state] : first.files) {
    by_stamp.emplace(state.stamp(), path);
  }
  for (const auto& [path, state] : second.files) {
    const auto twin = by_stamp.find(state.stamp());
    if (twin == by_stamp.end() || state.was_born_apart_from(first.files.at(twin->second))) {
      continue;
    }
    if (first.files.at(twin->second).identity == state.identity) {
      return failure("{} and {} are links to the same file, so there is only one copy", twin->second.native(),
                     path.native());
    }
    return failure(
        "{} and {} have the same inode number and times, as the same file has through two mounts or in a "
        "snapshot; if they are on two disks, `touch` the files of one copy",
        twin->second.native(), path.native());
  }
  for (const auto& [path, state] : first.files) {
    if (const fs::path other = second.folder / path.filename(); is_overlay_of_same_bytes(path, other)) {
      return failure(
          "{} and {} have the same blocks, one of them through an overlay, so there is only one copy; "
          "if they are on two disks, copy that file anew",
          path.native(), other.native());
    }
  }
  if (holds_for_any_folders(first, second, are_one_folder)) {
    return failure("links in {} and {} lead into the same folder, so there may be only one copy",
                   first.folder.native(), second.folder.native());
  }
  return {};
}

std::set<std::string> disks_of(const CopyOnDisk& copy, const MountTable& mounts) {
  std::set<std::string> disks;
  for (const fs::path& folder : folders_of(copy)) {
    for (const fs::path& path : mounts.with_images(folder)) {
      disks.merge(mounts.disks_under(path));
    }
  }
  return disks;
}

/// These also tell of a filesystem that the list of mounts leaves out, as it does in a chroot.
std::set<std::string> devices_of(const CopyOnDisk& copy) {
  std::set<std::string> devices;
  const auto note = [&](const FileState& state) {
    devices.insert(fmt::format("device {}:{}", major(state.identity.first), minor(state.identity.first)));
  };
  std::ranges::for_each(copy.files, note, &FileStates::value_type::second);
  if (copy.files.empty()) {
    state_of_file(copy.folder).map(note);
  }
  return devices;
}

std::optional<std::string> shared_disk(const CopyOnDisk& first, const CopyOnDisk& second) {
  if (is_overlay_on_other(first.folder, second.folder)) {
    return "beneath an overlay, to judge by its size";
  }
  const MountTable mounts;
  const std::optional<std::string> disk = common_disk(disks_of(first, mounts), disks_of(second, mounts));
  return disk ? disk : common_disk(devices_of(first), devices_of(second));
}

Result<> check_disks_differ(const CopyOnDisk& first, const CopyOnDisk& second) {
  if (holds_for_any_folders(first, second, may_be_one_folder)) {
    return failure(
        "{} and {} may be two mounts of one folder, which only a new file could show; make one of them "
        "writable, or give --same-filesystem if they are safe there",
        first.folder.native(), second.folder.native());
  }
  if (const std::optional<std::string> disk = shared_disk(first, second)) {
    return failure(
        "{} and {} are on the same filesystem or disk ({}), so one fault could take both; copy one to "
        "another disk, or give --same-filesystem if they are safe there",
        first.folder.native(), second.folder.native(), *disk);
  }
  return {};
}

std::set<fs::path> all_folders_of(const CopyOnDisk& copy) {
  std::set<fs::path> folders = folders_of(copy);
  folders.insert(fs::canonical(copy.folder));
  return folders;
}

}  // namespace

Result<> check_lasting(const Config& config, const CopyOnDisk& copy) {
  const bool has_disks = !std::ranges::all_of(config.nodes_of(Role::storage), is_in_memory, &Node::dir);
  const MountTable mounts;
  for (const fs::path& folder : all_folders_of(copy)) {
    if (has_disks && std::ranges::any_of(mounts.with_images(folder), is_in_memory)) {
      return failure("{} is in memory, and a reboot would empty it; copy it to a disk", folder.native());
    }
    for (const Node& node : config.nodes_of(Role::storage)) {
      std::error_code error;
      if (const fs::path own = fs::canonical(node.dir, error); !error && lies_in(folder, own)) {
        return failure("{} lies in the folder of {}, which a restore or a repair may empty; move it out",
                       folder.native(), node.name);
      }
    }
  }
  return {};
}

Result<> make_lasting(const Config& config, const CopyOnDisk& copy) {
  PLUCK_TRY(check_lasting(config, copy));
  for (const fs::path& folder : all_folders_of(copy)) {
    PLUCK_TRY(sync_folder_and_parents(folder));
  }
  return {};
}

Result<> check_separate(const CopyOnDisk& first, const CopyOnDisk& second, bool same_filesystem) {
  PLUCK_TRY(check_files_differ(first, second));
  return same_filesystem ? Result<>() : check_disks_differ(first, second);
}

Result<> check_unchanged(const CopyOnDisk& copy) {
  for (const auto& [path, state] : copy.files) {
    if (state_of_file(path) != state) {
      return failure("the files in {} changed while they were checked", copy.folder.native());
    }
  }
  return {};
}

}  // namespace pluck

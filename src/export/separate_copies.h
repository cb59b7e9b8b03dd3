// Whether two copies of some files really are two, so that the storage nodes may delete theirs.
#pragma once

#include <filesystem>
#include <map>

#include "core/config.h"
#include "export/files.h"

namespace pluck {

using FileStates = std::map<std::filesystem::path, FileState>;

struct CopyOnDisk {
  std::filesystem::path folder;
  /// As they were before they were read. With none, the checks are of the folder alone.
  FileStates files;
};

/// Fails if a reboot would empty it, unless that goes for the storage nodes too.
Result<> check_lasting(const Config& config, const CopyOnDisk& copy);
/// The same, and puts every name on the disk.
Result<> make_lasting(const Config& config, const CopyOnDisk& copy);

/// They must share no file. Nor may they share a filesystem or a disk, unless an operator says that they may.
Result<> check_separate(const CopyOnDisk& first, const CopyOnDisk& second, bool same_filesystem);

Result<> check_unchanged(const CopyOnDisk& copy);

}  // namespace pluck

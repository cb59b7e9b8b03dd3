// Each host's copy of the configuration, from which its nodes start and its commands work.
//
// The copy of pluck.toml is <cluster dir>/in-force/pluck.toml.copy. `pluck down` renames it, which needs no
// room on the disk, and from then on it only remembers the nodes' numbers and ports. A power cut renames
// nothing, so the copy stays in force.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/bytes.h"
#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// The same for every spelling of the file's folder. A link is not followed, since a configuration's folders
/// are relative to where it lies.
std::string full_path_of(const std::filesystem::path& config_file);

/// Where a copy was made. It may have come elsewhere since, with its folder.
struct CopyOrigin {
  std::filesystem::path file;
  std::filesystem::path dir;
  uint64_t folder_number = 0;  ///< 0 if it is not known.
  Checksum machine{};          ///< Likewise.
};

std::filesystem::path copies_dir(const std::filesystem::path& dir);
/// Where the file's copy lies while it is in force.
std::filesystem::path copy_path(const std::filesystem::path& dir, const std::filesystem::path& file);
/// The inode of copies_dir(), which a move within its disk keeps and `cp` does not. 0 if there is none.
uint64_t folder_number(const std::filesystem::path& dir);
Checksum machine_identity();

struct HostCopy {
  Config config;
  /// The places that the log was last known to hold. Hosts agree on these, whatever each has tried since.
  std::vector<NodePlace> settled;
  CopyOrigin origin;
};

/// The copy in force for the file, if it lies in `dir`.
std::optional<HostCopy> copy_in_force(const std::filesystem::path& dir, const std::filesystem::path& file);
/// The copy in force that was made of this very file, though the file is gone, is half edited or names
/// another cluster.dir now. `text` is what the file has.
std::optional<HostCopy> trace_copy_in_force(const std::filesystem::path& file, const std::string& text);
/// Those of all files.
std::vector<HostCopy> copies_in_force(const std::filesystem::path& dir);
/// The copy that was written last, of any file, whether or not it is in force.
std::optional<HostCopy> latest_copy(const std::filesystem::path& dir, const std::filesystem::path& file);

struct LinkedCopy {
  Config config;
  std::filesystem::path lead;  ///< Once this is deleted, the copy is not found.
};

/// The copy of this very file that its hidden link leads to, whatever has become of the file's text, and
/// whether or not it is in force. The linked folder is also found if it has been moved into `present_dir`.
std::optional<LinkedCopy> linked_copy(const std::filesystem::path& file,
                                      const std::filesystem::path& present_dir);

struct BrokenLink {
  std::filesystem::path link;
  std::filesystem::path dir;  ///< The cluster.dir that it led into.
};

/// The file's hidden link, if what it led to is gone.
std::optional<BrokenLink> broken_link(const std::filesystem::path& file);

/// Fails if the user who owns `dir` may not read the copy in force, which must not be taken for none. Other
/// users only run clients, and can go by the file.
Result<> check_copy_is_readable(const std::filesystem::path& dir, const std::filesystem::path& file);

/// Puts the configuration in force on this host.
Result<> store_copy(const Config& config, const std::filesystem::path& file);

/// After this the files are proposals that the next start takes up.
Result<> end_copies(const std::filesystem::path& dir, bool keeps_run = false);
/// Whether the last `pluck down` was to leave the run going, as before a reboot.
bool was_run_kept(const std::filesystem::path& dir);

}  // namespace pluck

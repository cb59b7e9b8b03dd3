#pragma once

#include <filesystem>

#include "launch/host.h"

namespace pluck {

/// Fails if the host's configuration would leave a storage node's data on this machine behind, as when the
/// node is given another number, host or folder, or is left out. The cluster would start without it, or
/// empty.
Result<> check_for_stranded_data(const Host& host, const std::filesystem::path& config_file);

/// For a host that is to run with another configuration than the file's. Fails if a storage node's data has
/// been moved or copied to the folder or host that the file gives it. What the node saved in its present
/// folder would be left behind when the edit is taken. With `may_be_copied` only a move counts.
Result<> check_for_data_moved_ahead(const Host& host, const std::filesystem::path& config_file,
                                    bool may_be_copied = false);

}  // namespace pluck

#pragma once

#include <filesystem>

#include "launch/host.h"

namespace pluck {

/// Fails if the host's configuration would leave a storage node's data on this machine behind, as when the
/// node is given another number, host or folder, or is left out. The cluster would start without it, or
/// empty.
Result<> check_for_stranded_data(const Host& host, const std::filesystem::path& config_file);

}  // namespace pluck

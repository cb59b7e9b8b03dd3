#pragma once

#include <filesystem>
#include <string>

#include "core/config.h"

namespace pluck {

/// From now on this process tells whether it is stale, and if so exits when it is asked to (net/upkeep.h).
/// `config` must last as long as the node runs.
void offer_upkeep(const Config& config, const Node& node, const std::filesystem::path& config_file,
                  std::string version);

}  // namespace pluck

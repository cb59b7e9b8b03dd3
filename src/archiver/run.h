#pragma once

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Returns only if the node cannot start.
Result<> run_archiver(const Config& config, const Node& self, const std::filesystem::path& config_file);

}  // namespace pluck

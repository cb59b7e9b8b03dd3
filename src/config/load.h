#pragma once

#include <filesystem>
#include <string_view>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// The configuration in force for this file's cluster, whatever has been done to the file since. If there is
/// none, it reads the file, and the error names the file, line, key and cause of each mistake.
Result<Config> load_config(const std::filesystem::path& file);

/// A new cluster's configuration, as if `text` had been read from `file`, which need not exist.
Result<Config> parse_config(std::string_view text, const std::filesystem::path& file);

}  // namespace pluck

#pragma once

#include <filesystem>

namespace pluck {

/// The cores that this process may use, by its affinity and the quotas of its control groups. `root` is where
/// /proc and /sys are found.
unsigned available_cores(const std::filesystem::path& root = "/");

}  // namespace pluck

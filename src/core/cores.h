#pragma once

#include <filesystem>
#include <optional>

#include "core/units.h"

namespace pluck {

/// The cores that this process may use, by its affinity and the quotas of its control groups. `root` is where
/// /proc and /sys are found.
unsigned available_cores(const std::filesystem::path& root = "/");

/// For how long a hypervisor has run others on the machine's average core since the boot, while that had
/// work.
std::optional<Duration> stolen_time(const std::filesystem::path& root = "/");

}  // namespace pluck

#pragma once

#include <cstdint>
#include <filesystem>

namespace pluck {

/// What this process and its children can still take: the least of what the machine and each enclosing cgroup
/// have left, counting caches that can be dropped as free. `root` is where /proc and /sys are found.
uint64_t available_memory(const std::filesystem::path& root = "/");

}  // namespace pluck

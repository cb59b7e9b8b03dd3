#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace pluck {

/// The folders of this process's control groups and of all their ancestors, any of which may limit it. They
/// are those of version 2, and those of `controller` in version 1. `root` is where /proc and /sys are found.
std::vector<std::filesystem::path> enclosing_cgroups(std::string_view controller,
                                                     const std::filesystem::path& root);

}  // namespace pluck

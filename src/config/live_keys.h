// Which keys of the configuration can change in a run, and which nodes must restart for each (C3).
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/config.h"
#include "net/setup.h"

namespace pluck {

inline constexpr std::string_view format_key = "cluster.format";
inline constexpr std::string_view installed_key = "detector.installed";
inline constexpr std::string_view spare_key = "cluster.spare";
inline constexpr std::string_view quota_key = "cluster.storage_quota_bytes";

/// Whether nodes that differ in it work together.
bool is_live_key(std::string_view key);
/// Whether a change of this live key leaves nodes of that role stale. It never leaves a link node so (C6).
bool is_read_by(std::string_view key, Role role);

/// Each key that should be the same on every host, and the format that the configuration speaks.
std::vector<Setting> settings_of(const Config& config, const std::filesystem::path& file);
FormatVersion format_among(std::span<const Setting> settings);
/// Also those that only one of the two has.
std::vector<std::string> differing_keys(std::span<const Setting> left, std::span<const Setting> right);
/// Those of them for which a node of that role must restart.
std::vector<std::string> stale_keys(Role role, std::span<const Setting> started,
                                    std::span<const Setting> wanted);

}  // namespace pluck

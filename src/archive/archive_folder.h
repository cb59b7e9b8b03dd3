// An archive is a folder with a mark, a folder for each run, and in that a folder for each volume.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "archive/volume_manifest.h"

namespace pluck {

inline constexpr std::string_view mark_file_name = "pluck-archive.json";
inline constexpr std::string_view manifest_file_name = "manifest.json";

/// A mark has a random identity, which tells the folder from an empty mount point, and from a folder that has
/// the same path on another host.
std::string mark_text(uint64_t id);
Result<uint64_t> parse_mark(std::string_view text);
/// The error is of the kind `lost` if the mark is missing or damaged.
Result<uint64_t> read_mark(const std::filesystem::path& archive);

std::filesystem::path run_path(const std::filesystem::path& archive, RunNumber run);
std::filesystem::path volume_path(const std::filesystem::path& archive, const VolumeName& name,
                                  uint32_t format = volume_format);
/// Where the volume is, under the name of whichever format, or else where a new one would be.
std::filesystem::path find_volume(const std::filesystem::path& archive, const VolumeName& name);
/// From the name of a volume's own folder, in any format.
std::optional<VolumeName> parse_volume_name(RunNumber run, std::string_view name);

/// Those that have a folder, ascending.
Result<std::vector<RunNumber>> archived_runs(const std::filesystem::path& archive);
/// Ascending, and whether or not they have a manifest yet. None if the run has no folder.
Result<std::vector<VolumeName>> volumes_of(const std::filesystem::path& archive, RunNumber run);
/// The error is of the kind `lost` if the manifest is missing, damaged or another volume's.
Result<VolumeManifest> load_volume_manifest(const std::filesystem::path& archive, const VolumeName& name);
/// The same for whichever volume that folder is.
Result<VolumeManifest> load_manifest_in(const std::filesystem::path& volume);

/// Not if that cannot be told.
bool is_absent(const std::filesystem::path& path);
/// The names in a folder, ascending.
Result<std::vector<std::string>> names_in(const std::filesystem::path& folder);

}  // namespace pluck

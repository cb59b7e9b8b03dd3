// The log's note of where runs were archived. Every page repeats it, so its size has a limit.
#pragma once

#include <span>

#include "format/page.h"

namespace pluck {

inline constexpr size_t max_archive_places_bytes = 16U << 10;

/// The paths of each pair that has volumes of the run, the latest pair first. Empty if the run has not been
/// archived, or so long ago, and in a pair that has been used so little since, that the log has forgotten
/// which.
std::vector<std::string> folders_of(const LogState& state, RunNumber run);
/// Whether this is one of those pairs, under these paths.
bool is_noted_in(const LogState& state, RunNumber run, std::span<const ArchiveFolder> pair);

/// How many of the latest run's records are verified in both folders, with their samples.
uint64_t archived_records(const LogState& state);

/// A folder that has moved is from now on looked for at its new path, for all runs. The next two do that too.
void note_paths(LogState& state, std::span<const ArchiveFolder> folders);
/// One volume of the run is in this pair. Its others are where they were.
void note_volume_in(LogState& state, RunNumber run, std::vector<ArchiveFolder> pair);
/// For `pluck archive`, which gives a run a new pair only if that has all of it. So a new one replaces the
/// run's others, and a known one does not.
void note_archived(LogState& state, RunNumber run, std::vector<ArchiveFolder> pair);

/// Whether the folders have these paths, in any order.
bool are_at(std::span<const ArchiveFolder> folders, std::span<const std::filesystem::path> paths);

}  // namespace pluck

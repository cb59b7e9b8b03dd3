// The log's note of where runs were archived. Every page repeats it, so its size has a limit.
#pragma once

#include "format/page.h"

namespace pluck {

inline constexpr size_t max_archive_places_bytes = 16U << 10;

/// Null if the run has not been archived, or so long ago, and in a pair of folders that has been used so
/// little since, that the log has forgotten which.
const ArchivePlace* place_of(const LogState& state, RunNumber run);

/// How many of the latest run's records are verified in both folders, with their samples.
uint64_t archived_records(const LogState& state);

/// The run is now in these folders, and no longer counted as in others. A folder that has moved is from now
/// on looked for at its new path, for all runs.
void note_archived(LogState& state, RunNumber run, std::vector<ArchiveFolder> folders);

}  // namespace pluck

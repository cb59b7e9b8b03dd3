#pragma once

#include <filesystem>

#include "client/client.h"

namespace pluck {

/// Writes a volume's index.hdf5: the tables of the run's saved records with these trigger numbers, and its
/// live time as of now. What the cluster has lost of them is listed in it and returned, and is no error.
///
/// With `find_lost_samples` it reads the index of each pack, unless the run is released. Give it if any pack
/// may be lost, or such a pack's records would be called complete.
///
/// The file must not exist, and is not synced. TableFile says what a failure means for the process.
Result<Losses> write_index(Reader& reader, const RunInfo& run, Range<uint64_t> triggers,
                           const std::filesystem::path& path, bool find_lost_samples = false);

}  // namespace pluck

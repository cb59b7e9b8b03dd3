#pragma once

#include <filesystem>

#include "client/client.h"
#include "records/livetime.h"

namespace pluck {

struct IndexContents {
  RangeSet<uint64_t> triggers;
  Livetime livetime;
  bool livetime_lacks_pages = false;
  /// Has the index of each pack read, unless the run is released. Give it if any pack may be lost, or such a
  /// pack's records would be called complete.
  bool find_lost_samples = false;
};

/// Writes a volume's index.hdf5: the tables of the run's saved records with these trigger numbers, and the
/// live time. What the cluster has lost of them is listed in it and returned, and is no error.
///
/// The file must not exist, and is not synced. TableFile says what a failure means for the process.
Result<Losses> write_index(Reader& reader, const RunInfo& run, const IndexContents& contents,
                           const std::filesystem::path& path, const std::function<void()>& on_created);

}  // namespace pluck

#pragma once

#include "client/reader.h"

namespace pluck {

/// The run's saved dumps, ascending, as far as they can be found. It reads a few pages for each.
Result<std::vector<Record>> find_saved_dumps(Reader& reader, const RunInfo& run);

}  // namespace pluck

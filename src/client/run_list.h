#pragma once

#include "client/reader.h"

namespace pluck {

/// Every run of the log with this head. It reads a few pages round each start and end, however long the runs.
Result<std::vector<RunSummary>> list_runs(Reader& reader, const Head& head);

}  // namespace pluck

#pragma once

#include "client/client.h"

namespace pluck {

/// Those of these runs that the log has. It reads a few pages round each start and end, however long the
/// runs. Of runs that the log has forgotten it reads the manifests.
Result<std::vector<RunSummary>> list_runs(Client& client, Range<RunNumber> runs);

/// What the log is to keep of a stopped run once its pages are freed.
Result<ArchivedRun> sum_up(Client& client, RunNumber run);

}  // namespace pluck

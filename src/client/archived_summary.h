#pragma once

#include "client/reader.h"
#include "recall/volume_search.h"

namespace pluck {

/// What the manifests in one folder say of a run.
RunSummary summarise(const RunCandidate& candidate, const FolderSearch& search);

}  // namespace pluck

#pragma once

#include "client/reader.h"
#include "recall/volume_search.h"

namespace pluck {

/// What the manifests in one folder say of a run.
RunSummary summarise(const RunCandidate& candidate, const FolderSearch& search);

/// Nothing if no manifest has the configuration.
std::optional<Duration> clock_offset_of(const RunCandidate& candidate);

}  // namespace pluck

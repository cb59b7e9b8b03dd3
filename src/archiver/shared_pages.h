// The pages from a roll to the old run's end belong to the volumes of both runs. If one was given up and has
// come back, the archive of one run cannot speak for the other, whose readers do not look there (S10).
#pragma once

#include "client/reader.h"

namespace pluck {

/// Whether a page names no other run. A run's first volume may begin with lost pages of the run before.
bool is_only_of(RunNumber run, const LogState& state, const PageBody& body);

/// Those of the run's verified pages that must still be spared: they were given up, and another run may need
/// them.
RangeSet<PageNumber> spared_for_other_runs(Reader& reader, const RunInfo& run, const LogState& state,
                                           const RangeSet<PageNumber>& verified);

}  // namespace pluck

#pragma once

#include "client/reader.h"

namespace pluck {

/// The runs that have a record for the query, or may have lost one, ascending. It goes by the records'
/// windows, and not by when a run was open: a late decision is recorded in the run that is open when it
/// arrives.
/// Unless the query skips unsaved triggers, those count too. If it stops at them, to go on later, so does an
/// open run that may yet get a match.
Result<std::vector<RunNumber>> runs_to_search(Reader& reader, const RecordQuery& query);

/// Those that were taken between two runs that the reader lists, as far as the later one tells. A salvage
/// leaves a hole in the numbers, but so does a run that has left an archive.
RangeSet<RunNumber> runs_between(Reader& reader, RunNumber earlier, RunNumber later);

}  // namespace pluck

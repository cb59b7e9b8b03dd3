// How a reader knows that it has everything. A run's triggers are numbered without holes, so it asks what has
// become of each number that it has not given. How far it has read in the log proves nothing: a dump is saved
// after its run's last page, and one run's volumes do not have the pages of another.
#pragma once

#include "client/run_watch.h"

namespace pluck {

/// Each number that was asked for, and that the run is known to have, is in exactly one of these sets.
struct TriggerAccount {
  RangeSet<uint64_t> saved;
  RangeSet<uint64_t> awaited;   ///< A later head may have their records.
  RangeSet<uint64_t> rejected;  ///< By the query.
  Losses losses;
  /// The log neither has them nor shows a hole for them. A reader must not call its answer whole.
  RangeSet<uint64_t> unexplained;
};

/// Accounts for the query's numbers, but for those in `settled`. `visit` is shown each trigger that passes
/// the query, without its packs, and says whether it is wanted.
Result<TriggerAccount> account_for_the_rest(
    Reader& reader, const RunWatch& watch, RecordQuery query, const RangeSet<uint64_t>& settled,
    const std::function<bool(const Record&)>& visit = [](const Record& /*record*/) { return true; });

/// The query without these numbers.
RecordQuery without(const RecordQuery& query, const RangeSet<uint64_t>& numbers);

}  // namespace pluck

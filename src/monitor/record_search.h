#pragma once

#include <vector>

#include "client/client.h"

namespace pluck {

struct SearchResult {
  std::vector<Record> records;  ///< Newest first.
  /// Where the search stopped: it has not looked at lower trigger numbers. Nothing if none are left.
  std::optional<uint64_t> before;
  Losses losses;  ///< Among the triggers that were searched.
};

struct Search {
  RunNumber run;
  RecordQuery query;  ///< Without `numbers`.
  Range<uint64_t> numbers{1, max_trigger_number + 1};
  bool only_incomplete = false;
};

/// The newest saved records that match, a screenful at most.
///
/// The log is read forwards, so this reads blocks of growing size from the end of the run. It gives up after
/// about two seconds, so that a search in a very long run cannot occupy the storage nodes.
Result<SearchResult> find_newest(Client& client, const Search& search);

}  // namespace pluck

#pragma once

#include <vector>

#include "client/client.h"

namespace pluck {

struct SearchResult {
  std::vector<Record> records;  ///< Newest first.
  /// Where the search stopped: it has not looked at lower triggers or runs. Nothing if none are left.
  std::optional<TriggerId> before;
  std::vector<std::string> lacks;  ///< What could not be searched, in words.
};

struct Search {
  std::optional<RunNumber> run;  ///< Nothing for all.
  RecordQuery query;             ///< Without `numbers`.
  Range<uint64_t> numbers{1, max_trigger_number + 1};
  std::optional<TriggerId> before;
  bool only_incomplete = false;
};

/// The newest saved records that match, a screenful at most.
///
/// The log is read forwards, so this reads blocks of growing size from the end of each run. It gives up after
/// about two seconds, so that a search in a very long run cannot occupy the storage nodes.
Result<SearchResult> find_newest(Client& client, const Search& search);

}  // namespace pluck

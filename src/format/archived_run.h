// What the log keeps of archived runs, so that they can be listed once their pages are freed.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/range.h"
#include "core/units.h"
#include "format/version.h"

namespace pluck {

/// What is not set had been lost with a part of the log.
struct ArchivedRun {
  RunNumber run;
  std::optional<DetectorTime> started_at;
  std::optional<DetectorTime> stopped_at;
  std::optional<uint64_t> saved;
  std::optional<uint64_t> incomplete;
  std::string comment;
  std::optional<TimeRange> windows;  ///< Has the windows of all its records.
  PageNumber as_of;                  ///< Later pages may have records of its dumps.

  friend bool operator==(const ArchivedRun&, const ArchivedRun&) = default;
};

/// A log entry, of run 0. It has the highest runs that fit its limit, ascending.
struct ArchivedRuns {
  std::vector<ArchivedRun> runs;
};

/// What an archiver tells the leader of the log that it has verified in both folders.
struct ArchivedLog {
  /// Those that may go. A page that is lost is among them only by an operator's word.
  RangeSet<PageNumber> pages;
  std::optional<ArchivedRun> ended;  ///< The run, if it ended in them.

  Since<5> version_5;
  RangeSet<PageNumber> given_up;  ///< Those of `pages` that are lost.
};

}  // namespace pluck

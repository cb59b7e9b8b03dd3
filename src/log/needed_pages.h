#pragma once

#include "format/page.h"

namespace pluck {

/// Every page repeats LogState::freed_stretches. At this many ranges, no stretch that would add one is freed.
inline constexpr size_t max_freed_stretches = 256;

/// The runs that the storage nodes must keep readable, since something of them is yet to be archived.
RangeSet<RunNumber> staying_runs(const LogState& state);
/// The archived pages that are not freed, that no takeover needs, and that lie beyond `prefix_end`.
RangeSet<PageNumber> spare_pages(const LogState& state, PageNumber prefix_end);

/// Works out from the catalog which of the spare pages the staying runs need (S10). Each needs all pages from
/// its start to its last entry and to the next run's start, and those that lead there from any later head.
class NeededPages {
 public:
  NeededPages(LogState state, RangeSet<PageNumber> spare);

  /// For a LogScan from the head that has the state. What it does not want, it takes note of.
  bool wants(const PageContents& contents);
  /// For the pages of a hole.
  void note(const PageContents& contents);
  /// After that scan: LogState::freed_stretches, with all that can be added.
  RangeSet<PageNumber> freeable() const;

 private:
  RangeSet<RunNumber> staying_in(const PageContents& contents) const;

  LogState state_;
  RangeSet<PageNumber> spare_;
  RangeSet<RunNumber> staying_;
  struct Extent {
    RunNumber next_run;
    std::optional<PageNumber> next_start_before;
    RangeSet<PageNumber> pages;  ///< One range, once any is known.
  };
  std::vector<Extent> extents_;  ///< For each range of staying_.
};

}  // namespace pluck

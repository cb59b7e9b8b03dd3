#pragma once

#include "log/log_scan.h"
#include "log/needed_pages.h"
#include "trigger/commit/log_writer.h"

namespace pluck {

/// Frees the pages of archived runs that lie beyond a run which stays, where LogPrefix cannot get (S10).
///
/// It takes only runs that are archived whole and have a successor, so nothing has to be logged again. The
/// pages wait for their keys to expire, as those of the prefix do.
class LogStretches {
 public:
  LogStretches(const TriggerContext& context, LogWriter& log) : context_(context), log_(log) {}

  /// Pages before `prefix_end` are left to LogPrefix.
  void step(PageNumber prefix_end, Duration retention);

 private:
  struct Ripening {
    RangeSet<PageNumber> pages;
    Instant at;
    PageNumber told_in;
  };

  void begin_search(PageNumber prefix_end);
  void free_if_ripe(const Ripening& next);

  TriggerContext context_;
  LogWriter& log_;
  Instant next_search_{};
  /// What the last search began with. The same would give the same.
  std::pair<RangeSet<PageNumber>, RangeSet<RunNumber>> searched_;
  std::unique_ptr<NeededPages> needed_;
  std::unique_ptr<LogScan> scan_;
  std::optional<Ripening> ripening_;
};

}  // namespace pluck

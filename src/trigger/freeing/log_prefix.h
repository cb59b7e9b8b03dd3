#pragma once

#include <deque>

#include "trigger/control/configuration_log.h"
#include "trigger/freeing/log_stretches.h"

namespace pluck {

/// Moves LogState::first_page on over the pages that are verified in both folders of an archive (S9).
///
/// Every page has the whole state, and a catalog entry names the last of its pages, so the later pages need
/// no earlier one. What a takeover reads of single pages is logged again in the page that frees those.
///
/// Pages stay for as long as their keys are kept. By then their decisions are too late to be accepted, so
/// only a retry ever waits for the archive.
class LogPrefix {
 public:
  /// The oldest runs are forgotten beyond it.
  static constexpr size_t max_archived_runs_bytes = 256U << 10;

  LogPrefix(const TriggerContext& context, LogWriter& log, const Ledger& ledger,
            ConfigurationLog& configuration, std::function<void()> restate_start);

  void note_archived(const ArchivedLog& archived);
  void step();

 private:
  struct Ripening {
    PageNumber end;
    Instant at;
    PageNumber told_in;  ///< A page that says where they are.
  };

  void free_before(PageNumber first);
  void restate_runs();

  TriggerContext context_;
  LogWriter& log_;
  ConfigurationLog& configuration_;
  std::function<void()> restate_start_;
  ArchivedRuns archived_;
  std::deque<Ripening> ripening_;
  PageNumber seen_end_;  ///< The last that has entered ripening_.
  LogStretches stretches_;
};

}  // namespace pluck

// Checks what clients hear against the ledger: rules T1 and T3, and promise 4.
#pragma once

#include "sim/refusals.h"

namespace pluck::sim {

class AnswerChecker {
 public:
  AnswerChecker(SimLoop& loop, const Config& config, Ledger& ledger, Findings& findings)
      : refusals(loop, config, ledger), loop_(loop), ledger_(ledger), findings_(findings) {}

  /// Call it as soon as the client has heard something.
  void check(const Attempt& attempt);
  void note_command(const Action& action) { refusals.note_command(action); }
  void check_command(const Action& action, const Result<>& result);
  size_t open_commands() const { return refusals.open_commands(); }
  /// Call it when nothing is under way: whatever is in the log, somebody sent and was not refused.
  void check_log_against(const std::vector<const Attempt*>& attempts);
  /// Pages may be lost, so a decision may end in `unknown`, and a run may stop without some records. The
  /// caller must then find a cause for each of dropped() and said_damaged().
  void allow_holes() { allows_holes_ = true; }
  /// The triggers that had no record when their run was first said to have stopped, with the log's last page
  /// at that time.
  const std::map<TriggerId, PageNumber>& dropped() const { return dropped_; }
  /// Those that were said to be saved as incomplete, though the log lists no gap, and when that was first
  /// said.
  const std::map<TriggerId, Duration>& said_damaged() const { return said_damaged_; }

  RefusalChecker refusals;

 private:
  void check_acceptance(const Attempt& attempt);
  void check_stop(RunNumber run);

  SimLoop& loop_;
  Ledger& ledger_;
  Findings& findings_;
  bool allows_holes_ = false;
  std::map<TriggerId, PageNumber> dropped_;
  std::map<TriggerId, Duration> said_damaged_;
};

}  // namespace pluck::sim

// Checks what clients hear against the ledger: rules T1 and T3, and promise 4.
#pragma once

#include "sim/clients.h"
#include "sim/ledger.h"

namespace pluck::sim {

class AnswerChecker {
 public:
  AnswerChecker(SimLoop& loop, const Config& config, Ledger& ledger, Findings& findings)
      : loop_(loop), config_(config), ledger_(ledger), findings_(findings) {}

  /// Call it as soon as the client has heard something.
  void check(const Attempt& attempt);
  /// While a command is open, a refusal may rest on its effect before that is committed.
  void note_command() { ++open_commands_; }
  void check_command(const Action& action, const Result<>& result);
  size_t open_commands() const { return open_commands_; }
  /// Call it when nothing is under way: whatever is in the log, somebody sent and was not refused.
  void check_log_against(const std::vector<const Attempt*>& attempts);
  void allow_small_disks() { allows_small_disks_ = true; }
  /// The leader may not know of a node's room for so long, and until it hears from it again.
  void note_storage_trouble(Duration length) {
    storage_troubles_.add({loop_.elapsed(), loop_.elapsed() + length + 2s});
  }
  /// A host's clock has been this far off, which moves the line between in time, too late and too early.
  void allow_clock_error(Duration error) { clock_error_ = std::max(clock_error_, abs(error)); }
  /// Pages may be lost, so a decision may end in `unknown`, and a run may stop without some records. The
  /// caller must then find a cause for each of dropped() and said_damaged().
  void allow_holes() { allows_holes_ = true; }
  /// The triggers that had no record when their run was first said to have stopped, with the log's last page
  /// at that time.
  const std::map<TriggerId, PageNumber>& dropped() const { return dropped_; }
  /// Those that were said to be saved as incomplete, though the log lists no gap, and when that was first
  /// said.
  const std::map<TriggerId, Duration>& said_damaged() const { return said_damaged_; }

 private:
  void check_acceptance(const Attempt& attempt);
  void check_stop(RunNumber run);
  bool is_justified(const Attempt& attempt) const;
  bool may_lack_room_for_dump(const Attempt& attempt) const;
  bool is_valid(const Decision& decision) const;

  SimLoop& loop_;
  const Config& config_;
  Ledger& ledger_;
  Findings& findings_;
  Duration clock_error_{};
  RangeSet<Duration> storage_troubles_;
  bool allows_holes_ = false;
  bool allows_small_disks_ = false;
  std::map<TriggerId, PageNumber> dropped_;
  std::map<TriggerId, Duration> said_damaged_;
  size_t open_commands_ = 0;
  Duration last_command_done_{};
};

}  // namespace pluck::sim

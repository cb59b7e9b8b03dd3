// The truth of every refusal: it needs the cause that it names, at the time at which it was given.
//
// Faults tell it of the causes that they bring. Each ends with its fault, once a leader can have heard of
// that.
#pragma once

#include "sim/host_clock.h"
#include "sim/work_ahead.h"

namespace pluck::sim {

class RefusalChecker {
 public:
  RefusalChecker(SimLoop& loop, const Config& config, const Ledger& ledger)
      : loop_(loop), config_(config), ledger_(ledger), work_(loop, config, ledger) {}

  /// The attempt must outlive the checker's use.
  void note_sent(const Attempt& attempt) { work_.note_sent(attempt); }
  /// While a command is open, a refusal may rest on its effect before that is committed.
  void note_command(const Action& action);
  void note_command_done();
  size_t open_commands() const { return open_commands_; }

  // Each of these holds from now on.
  void note_clock(const std::string& host, Duration offset);
  void note_small_disk(Duration length) { small_disks_.add(until_heard(length)); }
  /// A leader may not know of a node's room.
  void note_storage_trouble(Duration length) { storage_troubles_.add(until_heard(length)); }
  /// A leader may not know of a readout host's clock.
  void note_readout_trouble(Duration length) { readout_troubles_.add(until_heard(length)); }
  /// A leader may be held up, or cut off from etcd or from other nodes.
  void note_leader_trouble(Duration length) { leader_troubles_.add(until_heard(length)); }
  /// All faults end before their time.
  void note_healed();

  /// Call it as soon as the client has heard the refusal.
  bool is_justified(const Attempt& attempt) const;

 private:
  Range<Duration> until_heard(Duration length) const;
  Range<Duration> life_of(const Attempt& attempt) const { return {attempt.sent_at, loop_.elapsed() + 1ns}; }
  Range<Duration> remembered(const Attempt& attempt, RangeSet<Duration> silences) const;
  Duration clock_error(const Attempt& attempt, Duration (HostClock::*error)(Range<Duration>) const) const;
  bool has_small_disk(const Attempt& attempt) const;
  bool may_lack_room(const Attempt& attempt) const;
  bool has_many_dumps(const Attempt& attempt) const;
  bool is_log_held_up(const Attempt& attempt) const;
  bool may_be_busy(const Attempt& attempt) const;

  SimLoop& loop_;
  const Config& config_;
  const Ledger& ledger_;
  WorkAhead work_;
  std::map<std::string, HostClock> clocks_;  ///< Of the hosts of readout and trigger nodes.
  RangeSet<Duration> small_disks_;
  RangeSet<Duration> storage_troubles_;
  RangeSet<Duration> readout_troubles_;
  RangeSet<Duration> leader_troubles_;
  std::set<ModuleId> departing_;
  size_t open_commands_ = 0;
  Duration last_command_done_{};
};

}  // namespace pluck::sim

#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "trigger/admission/admission.h"
#include "trigger/admission/dead_time_log.h"
#include "trigger/admission/departures.h"
#include "trigger/commit/log_writer.h"
#include "trigger/commit/long_records.h"
#include "trigger/configuration_log.h"
#include "trigger/inheritance.h"
#include "trigger/inherited_records.h"
#include "trigger/intake/inbox.h"
#include "trigger/intake/judge.h"
#include "trigger/intake/sessions.h"
#include "trigger/peers/readout_watch.h"
#include "trigger/peers/wrong_clock_log.h"
#include "trigger/planning/dispatcher.h"
#include "trigger/planning/planning_desk.h"
#include "trigger/planning/waiting_room.h"
#include "trigger/recorded_times.h"
#include "trigger/return_fetch.h"
#include "trigger/run_control.h"
#include "trigger/saved_gate.h"
#include "trigger/second_fetch.h"
#include "trigger/stage_meter.h"
#include "trigger/standby/standby.h"
#include "trigger/status_counts.h"
#include "trigger/trigger_table.h"

namespace pluck {

/// A trigger node for the length of one epoch. This class is a trigger's path, and its parts do the work:
///
///     Inbox -> Judge -> accept -> WaitingRoom -> Planner -> Dispatcher -> (builder)
///               -> on_job_done -> Planner -> record -> LogWriter -> on_commit -> SavedGate -> Sessions
///
/// It works ahead of its commits, but says nothing to a client that is not committed. When it is deposed all
/// of it is thrown away.
///
/// Each loop of a step has a Budget and leaves the rest to the next step, so a busy leader never looks dead.
class Leader {
 public:
  Leader(const TriggerContext& context, Standby::Mandate mandate);

  /// Whether it is past its opening pages. Until then it takes no part in anything but step() (T6).
  bool is_serving() const { return serving_; }
  bool is_deposed() const { return log_.is_deposed(); }

  /// For messages from clients. False if the message makes no sense.
  bool on_client_message(Peer peer, const Message& message);
  void on_job_done(JobDone report);
  void on_stored_parts(uint32_t builder, StoredPartList list) {
    left_packs_.on_list(builder, std::move(list));
  }
  void on_builder_lost(uint32_t builder) { dispatcher_.on_close(builder); }
  void on_client_lost(Peer peer);
  ReadoutWatch& readouts() { return readouts_; }
  Instant step();

  TriggerStatus status() const;
  StageTimes stage_times() const;
  const ConfigurationLog& configuration() const { return configuration_; }

 private:
  void track_inheritance();
  void begin_serving();

  void on_command(Peer peer, const Command& command);
  void answer_retry(Waiter waiter, const KeyIndex::Entry& known);
  void accept(Waiter waiter, Candidate& candidate);
  void track(Trigger& trigger);
  void record(TriggerId id, RecordPacks packs, std::vector<Gap> missing);
  void on_appended(TriggerId id, RecordPacks packs);
  void on_planned(TriggerId id, RecordPacks packs, std::vector<Gap> missing, const SharedLinks& awaited);
  /// Null unless an earlier leader has logged an interim record of the trigger.
  SharedLinks inherited_wait(TriggerId id) const;
  /// Trigger::packs_since for an earlier leader's packs of a window that began then.
  Instant inherited_packs_since(DetectorTime begin) const;
  std::optional<TriggerId> oldest_not_called_saved();
  void narrow_claims();
  void on_commit(const LogWriter::Commit& commit);
  void release_saved();
  /// For Office::unheard_storage.
  std::vector<StorageId> storage_out_of_reach() const;
  void announce_accepted();
  /// Runs a loop with a fresh budget. If it uses that up, the next step is due at once.
  void run_loop(absl::FunctionRef<void()> loop);
  Instant feed_planner();
  void take_decisions();
  Instant plan();
  void set_run_clock();
  bool can_judge() const;
  void review();
  void review_intake(Instant reviewed_before);
  BusyState busy_state(bool is_modest) const;
  DeadTimeLog::Inhibits inhibits(Instant reviewed_before) const;

  TriggerContext context_;
  Budget budget_;  ///< Of the loop in hand.
  KeyIndex keys_;
  TriggerTable unsaved_;
  InterimRecords inherited_interim_;  ///< Until their triggers have records.
  ClaimBook claims_;
  ReadoutWatch readouts_;
  RunClock run_clock_;
  LogWriter log_;
  Sessions sessions_;
  ConfigurationLog configuration_;
  DeadTimeLog dead_time_;
  RunControl runs_;
  Departures departures_;
  Inbox inbox_;
  Throttle throttle_{context_.world, context_.config, inbox_};
  Reprieve reprieve_{context_.config};
  StageMeter stages_;
  Dispatcher dispatcher_;
  LeftPacks left_packs_{context_, log_, claims_, readouts_};
  PlanningDesk planner_;
  WaitingRoom waiting_room_;
  Admission admission_;
  Judge judge_;
  Inheritance inheritance_;
  ReturnFetch return_fetch_;
  RecordedTimes recorded_times_;
  PackMender mender_{context_, log_, budget_};
  SecondFetch second_fetch_;
  SavedGate saved_gate_{context_, log_, mender_, budget_};
  InheritedRecords inherited_records_;
  LongRecords long_records_{context_.world, log_, std::bind_front(&Leader::on_appended, this)};
  WrongClockLog wrong_clock_log_{log_};

  bool serving_ = false;
  bool has_more_to_do_ = false;
  std::deque<std::pair<TriggerId, SharedLinks>> to_narrow_;  ///< Their interim records are committed.
  Instant serving_since_;
  uint32_t exclusion_changes_ = 0;
  /// The clocks, as read at the start of the event in hand.
  DetectorTime detector_now_;
  Instant now_;
  TriggerId committed_;   ///< The last trigger whose acceptance is committed.
  TriggerId considered_;  ///< The triggers up to this one are announced, or await a silent readout node.
  Instant last_review_;
  StatusCounts counts_;
};

}  // namespace pluck

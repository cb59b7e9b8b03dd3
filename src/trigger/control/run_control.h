#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "format/trigger_messages.h"
#include "trigger/commit/log_writer.h"
#include "trigger/control/configuration_log.h"
#include "trigger/control/dead_time_log.h"
#include "trigger/control/return_check.h"
#include "trigger/control/search_keeper.h"
#include "trigger/election/follower.h"
#include "trigger/freeing/log_prefix.h"

namespace pluck {

struct LostRecords;

/// Carries out operators' commands, and ends a stopping run once its last record and all its dead time are in
/// the log. Every answer, an error too, waits until what it rests on is committed and etcd has confirmed the
/// leader.
class RunControl {
 public:
  RunControl(const TriggerContext& context, LogWriter& log, const Ledger& ledger, RunClock& clock,
             ConfigurationLog& configuration, DeadTimeLog& dead_time);

  /// Of the open run, or else of the next one.
  const std::shared_ptr<const RunSettings>& settings() const {
    return is_open() ? open_settings_ : next_settings_;
  }

  /// Of the latest run's start. A run that takes triggers has one.
  const std::optional<RunEvent>& restatement() const { return restatement_; }

  /// Whether the links' data is no longer what the latest run was started with.
  bool detector_has_changed() const;

  void on_command(Peer peer, const Command& command);
  /// `lost` may be null, and must outlive this object.
  void on_ask_head(Peer peer, AskHead ask, const LostRecords* lost);
  /// Stops taking triggers, if the run is open.
  void stop();
  /// Repeats in the next page what a reader that begins there needs: the configuration, and the latest run's
  /// start and exclusions.
  void restate();
  DeadTimeLog& dead_time() { return dead_time_; }

  /// Call it once, after on_accepted() for all that is inherited. Ends the runs that a hole keeps from going
  /// on.
  void settle_inheritance();

  void note_archived_log(const ArchivedLog& archived) { prefix_.note_archived(archived); }

  void on_accepted(RunNumber run, uint64_t triggers) { unsaved_[run] += triggers; }
  /// Call it straight after appending the records.
  void on_saved(RunNumber run, uint64_t triggers);

  /// `oldest_unsaved` is nothing if the clients of all triggers have been told `saved`.
  void step(std::optional<TriggerId> oldest_unsaved);

 private:
  struct Reply {
    Peer peer;
    LogWriter::Mark mark;
    std::function<void()> send;
  };
  struct Stop {
    Peer peer;
    uint64_t tag = 0;
    RunNumber run;
  };
  /// A roll is answered once the run before it has its final live time, so that a script can go on to export
  /// that. The new run takes triggers meanwhile.
  struct Roll {
    Peer peer;
    uint64_t tag = 0;
    RunNumber ended;
    Instant answer_by;
  };

  /// A release of a run with losses, which waits for the storage nodes' word that those are still lost.
  struct Release {
    Peer peer;
    Command command;
    std::unique_ptr<ReturnCheck> check;
  };

  /// A start or a roll that waits for a page on three nodes to reserve its run's number (T10).
  struct Start {
    Peer peer;
    Command command;
    Instant refuse_at;
  };

  bool decide(const Release& release);
  void decide_start();
  void take_up(Peer peer, const Command& command);
  /// A command that is sent again gets the answer that it would have had, and changes nothing.
  Result<> carry_out_once(const Command& command);
  // `repeated` is for commands that have no id.
  Result<> carry_out(const StartRun& command, bool repeated);
  Result<> carry_out(const RollRun& roll, bool repeated);
  Result<> carry_out(SetPhase set, bool repeated);
  Result<> carry_out(SetExcluded set, bool repeated);
  Result<> carry_out(ReleaseRun release, bool repeated);
  Result<> carry_out(SetRetired set, bool repeated);
  Result<> carry_out(MarkCleanEnd mark, bool repeated);
  Result<> carry_out(const Reconfigure& command, bool repeated);
  Result<> carry_out(const NoteSearch& note, bool repeated);
  static Result<> carry_out(const Depart& depart, bool repeated);

  void skip_lost_tail(const PageHeader& last);
  Result<> check_reserved(RunNumber run) const;
  Result<> start(RunNumber run, DetectorTime at, const std::string& comment);
  void begin_stopping(DetectorTime at);
  void stop(DetectorTime at);
  void finish_runs();
  void change_phase(RunNumber run, RunPhase phase, DetectorTime at);
  bool is_open() const;
  void restate_start();

  void answer(Peer peer, uint64_t tag, const Result<>& result);

  TriggerContext context_;
  LogWriter& log_;
  ConfigurationLog& configuration_;
  DeadTimeLog& dead_time_;
  std::shared_ptr<const RunSettings> open_settings_;
  std::shared_ptr<const RunSettings> next_settings_;
  RunClock& clock_;
  std::optional<RunEvent> restatement_;  ///< Of the latest run's start.
  std::optional<PageNumber> restate_after_;
  LogPrefix prefix_;
  SearchKeeper search_;
  std::map<RunNumber, uint64_t> unsaved_;
  std::vector<Reply> replies_;
  std::deque<std::pair<LogWriter::Mark, Occurrence>> untold_;  ///< Commands that await their commit.
  std::vector<Stop> stops_;
  std::vector<Roll> rolls_;
  std::vector<Release> releases_;
  std::optional<Start> start_;
  Instant next_reserving_page_{};
};

}  // namespace pluck

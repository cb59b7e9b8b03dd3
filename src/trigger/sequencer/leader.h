#pragma once

#include <optional>
#include <vector>

#include "format/lost_records_message.h"
#include "trigger/commit/log_writer.h"
#include "trigger/commit/wait_lister.h"
#include "trigger/control/configuration_log.h"
#include "trigger/control/dead_time_log.h"
#include "trigger/control/departures.h"
#include "trigger/control/drain_watch.h"
#include "trigger/control/run_control.h"
#include "trigger/control/write_offs.h"
#include "trigger/dumps/dump_stage.h"
#include "trigger/election/standby.h"
#include "trigger/freeing/volume_keeper.h"
#include "trigger/model/unsaved.h"
#include "trigger/readouts/passed_log.h"
#include "trigger/readouts/readout_watch.h"
#include "trigger/readouts/wrong_clock_log.h"
#include "trigger/recovery/era_search.h"
#include "trigger/sequencer/admission/admission.h"
#include "trigger/sequencer/inheritance.h"
#include "trigger/sequencer/intake/inbox.h"
#include "trigger/sequencer/intake/judge.h"
#include "trigger/sequencer/intake/sessions.h"
#include "trigger/sequencer/numbering.h"
#include "trigger/sequencer/records/inherited_records.h"
#include "trigger/sequencer/records/record_stage.h"
#include "trigger/sequencer/shards/shards.h"
#include "trigger/sequencer/shards/waiting_room.h"
#include "trigger/sequencer/stage_meter.h"
#include "trigger/sequencer/status_counts.h"
#include "trigger/sequencer/waiters.h"

namespace pluck {

/// A trigger node for the length of one epoch. This class is a trigger's path, and its parts do the work:
///
///     Inbox -> Judge -> Numbering -> WaitingRoom -> RecordStage <-> Shards <-> (each Shard)
///                                                   RecordStage <-> LogWriter -> release -> Waiters
///
/// From the Numbering on, triggers go that way as Rows. All but the shards is the *sequencer*, which has one
/// thread.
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
  void on_stored_parts(uint32_t builder, StoredPartList list) {
    left_packs_.on_list(builder, std::move(list));
  }
  void on_client_lost(Peer peer);
  /// All that the monitor has told. It must outlive the leader.
  void heed(const LostRecords& lost) { lost_ = &lost; }
  const Shards& shards() const { return shards_; }
  Inbox& inbox() { return inbox_; }
  DrainWatch& drains() { return drains_; }
  DumpStage& dumps() { return dumps_; }
  ArchiveDesk& archivers() { return volumes_.desk(); }
  Instant step();

  TriggerStatus status() const;
  StageTimes stage_times() const;
  const ConfigurationLog& configuration() const { return configuration_; }

 private:
  LogWriter::Hooks log_hooks();
  void track_inheritance();
  RowSet track_inherited(const Rows& rows, PageNumber page);
  void begin_serving();

  void on_command(Peer peer, const Command& command);
  void answer_retry(Waiter waiter, const KeyIndex::Entry& known);
  void accept_dump(Waiter waiter, const Candidate& candidate);
  void on_numbered(const Rows& rows, BatchDecisions decisions);
  Instant ripe_at(const TriggerRow& row) const { return waiting_room_.ripe_at(row, {now_, detector_now_}); }
  Cohort cohort_of(TriggerId trigger) const;
  UnsavedBatch& track(const Rows& rows, PageNumber page);
  void on_ripe(const Rows& rows);
  std::optional<PageNumber> oldest_unsaved_page();
  std::optional<TriggerId> first_not_called_saved(TriggerId from);
  void on_commit(const LogWriter::Commit& commit);
  void take_reports();
  void release(const Rows& rows, RowSet broken);
  /// For Office::unheard_storage.
  std::vector<StorageId> storage_out_of_reach() const;
  void announce_committed();
  void on_secured(uint32_t shard, NamedRows rows);
  void announce_if_due(UnsavedBatch& batch);
  /// Runs a loop with a fresh budget. If it uses that up, the next step is due at once.
  void run_loop(absl::FunctionRef<void()> loop);
  Instant feed_shards();
  void take_decisions();
  Instant exchange_with_shards();
  void set_run_clock();
  void follow_menu();
  bool can_judge() const;
  void review();
  void review_intake(Instant reviewed_before);
  BusyState busy_state(bool is_modest) const;
  DeadTimeLog::Inhibits inhibits(Instant reviewed_before) const;

  TriggerContext context_;
  Budget budget_;  ///< Of the loop in hand.
  KeyIndex keys_;
  UnsavedTriggers unsaved_;
  WaitLister wait_lister_{unsaved_};
  ReadoutWatch readouts_;
  RunClock run_clock_;
  LogWriter log_;
  ReadoutPromises promises_{log_, readouts_};
  PassedLog passed_{log_.state().passed, readouts_.modules().readouts().size()};
  Sessions sessions_;
  Waiters waiters_{sessions_};
  ConfigurationLog configuration_;
  DeadTimeLog dead_time_;
  RunControl runs_;
  Departures departures_;
  DrainWatch drains_;
  VolumeKeeper volumes_{
      context_, log_, runs_, run_clock_, std::bind_front(&Leader::first_not_called_saved, this), [this] {
        return admission_.disks().common_bytes();
      }};
  Inbox inbox_;
  Throttle throttle_{context_.world, context_.config, inbox_};
  Reprieve reprieve_{context_.config};
  StageMeter stages_;
  Shards shards_;
  Needs needs_{context_.config, shards_};
  LeftPacks left_packs_{context_, log_, needs_, readouts_};
  WaitingRoom waiting_room_;
  Admission admission_;
  EraSearch era_search_{context_, log_.committed_state()};
  Numbering numbering_{context_.config.detector,
                       log_.state(),
                       {.ripe_at = [this](const TriggerRow& row) { return ripe_at(row); },
                        .cohort_of = std::bind_front(&Leader::cohort_of, this),
                        .on_batch = std::bind_front(&Leader::on_numbered, this)}};
  Judge judge_;
  Inheritance inheritance_;
  RecordStage records_;
  InheritedRecords inherited_records_;
  DumpStage dumps_{context_,
                   {log_, keys_, sessions_, runs_, readouts_, promises_, admission_.disks(),
                    std::bind_front(&RecordStage::note_recorded, &records_)}};
  WriteOffs write_offs_{context_,
                        {log_, promises_, admission_, admission_.disks(), records_.parked(), dumps_}};
  WrongClockLog wrong_clock_log_{log_};

  const LostRecords* lost_ = nullptr;
  bool serving_ = false;
  bool has_more_to_do_ = false;
  Instant serving_since_;
  uint32_t exclusion_changes_ = 0;
  /// The clocks, as read at the start of the event in hand.
  DetectorTime detector_now_;
  Instant now_;
  TriggerId committed_;  ///< The last trigger whose acceptance is committed.
  TriggerId announced_;  ///< Those up to here are committed, and are announced as soon as they are secured.
  Instant last_review_;
  Instant unlogged_ripening_ = never;  ///< When the first window ended since the last page.
  StatusCounts counts_;
};

}  // namespace pluck

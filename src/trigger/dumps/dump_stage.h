#pragma once

#include <map>
#include <set>

#include "trigger/control/run_control.h"
#include "trigger/dumps/dump_admission.h"

namespace pluck {

/// A dump's path through the leader, beside that of ordinary triggers:
///
///     admitted -> ordered -> `accepted` -> written -> copied -> record -> `saved`
///
/// Its number, its Accepted entry and its key are those of any trigger (T3). All else that a leader needs is
/// in LogState::dumps or with the writers. So a dump holds up no volume and no page, and a new leader just
/// gives the same orders again.
///
/// The record is logged only once all has two copies, in the page that takes the dump off the list (T2, B2).
///
/// A page that a salvage gave up may have had a dump's record. Such a dump is in LogState::damaged unless it
/// turns out complete. It gets another record only to keep the samples that are left, and none if there are
/// none.
class DumpStage {
 public:
  struct Parts {
    LogWriter& log;
    KeyIndex& keys;
    Sessions& sessions;
    const RunControl& runs;
    const ReadoutWatch& readouts;
    const ReadoutPromises& promises;
    DiskRoom& disks;
    /// For a complete record (R2).
    std::function<void(TimeRange window, std::span<const ModuleId>)> on_recorded;
  };

  /// The dumps that wait for unreachable nodes.
  struct Waiting {
    std::set<uint32_t> readouts;
    size_t dumps = 0;
  };

  DumpStage(const TriggerContext& context, Parts parts);

  /// For a valid decision in a running run. `now` is by the clock that its window is meant for.
  std::optional<Refusal> check(const Candidate& candidate, DetectorTime now);
  void accept(Waiter waiter, const Candidate& candidate);
  /// Call it when the exclusions have changed. The open dumps get the rest of the links that are back, if
  /// there is room.
  void follow_inclusions();
  /// As in DumpAdmission.
  void keep_room_for(Duration length) { admission_.keep_room_for(length); }
  /// False unless it is a dump that has not been called `saved`.
  bool answer_retry(Waiter waiter, TriggerId trigger);

  void on_open(uint32_t writer);
  void on_reports(uint32_t writer, DumpReports reports) { book_.on_reports(writer, std::move(reports)); }
  Instant step(Instant now) { return now < due_ ? due_ : review(); }

  Waiting waiting() const;
  uint64_t bytes_for_awaited() const { return admission_.bytes_for_awaited(); }
  /// Whether a dump has been `busy` since the last call, while only waiting ones were open.
  bool take_was_crowded_out() { return std::exchange(was_crowded_out_, false); }
  void describe(TriggerStatus& status) const;

 private:
  struct Unanswered {
    DecisionId decision;
    VolumeId volume;
    PageNumber accepted_in;  ///< Or the later page that says which hosts have its order.
    std::optional<PageNumber> saved_in;
    bool has_record = true;  ///< In that page.
    bool is_complete = false;
    bool is_announced = false;
    std::vector<Waiter> waiters;
  };

  OpenDump as_next(const Candidate& candidate) const;
  Unanswered& track(const OpenDump& dump);
  Instant review();
  void note_progress();
  void log_a_record();
  void tell_the_end(TriggerId trigger, const Unanswered& dump);
  /// True once it is saved.
  bool answer(TriggerId trigger, Unanswered& dump);

  Parts parts_;
  LogWriter& log_;
  uint32_t modules_;
  ShareBook book_;
  DumpAdmission admission_;
  std::map<TriggerId, Unanswered> unanswered_;
  Instant due_{};
  bool was_crowded_out_ = false;
};

}  // namespace pluck

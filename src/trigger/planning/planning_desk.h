#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "core/histogram.h"
#include "trigger/planning/dispatcher.h"
#include "trigger/planning/left_packs.h"
#include "trigger/planning/planner.h"
#include "trigger/trigger.h"

namespace pluck {

/// The leader's end of its Planner. It gathers the input, has one round of planning under way at a time, and
/// passes on what comes of it. Under load the rounds run on a thread of their own.
class PlanningDesk {
 public:
  /// Every sample of the trigger is in one of the packs, or in `missing`, but for those of the `awaited`
  /// links. That is null in its final record.
  using OnRecord =
      std::function<void(TriggerId, RecordPacks packs, std::vector<Gap> missing, const SharedLinks& awaited)>;

  /// `budget` is that of the loop that calls plan().
  PlanningDesk(const TriggerContext& context, Dispatcher& dispatcher, LeftPacks& left_packs, Budget& budget,
               OnRecord on_record);

  /// `on_record` is called for it, now or later. `only` is as in Wish. It sets Trigger::packs_since.
  void plan(Trigger& trigger, SharedLinks only, Instant now);
  void on_progress(Progress progress);
  /// Keeps a module over its share while its triggers are refused for that.
  void note_refused(const ModuleList& modules, SampleRange samples);
  void waive_shares(bool is_waived) { input_.waives_shares = is_waived; }
  void note_room(bool is_short) { is_room_short_ = is_short; }
  bool is_room_short() const { return is_room_short_; }
  /// No later trigger shares what has been planned so far.
  void forget_all();
  /// The same, if any of that may be on a storage node that is in doubt.
  void forget_doubted();
  /// How often that has lately had samples planned again. The disks' free room may not show those yet.
  size_t recent_doubts() const { return doubted_at_.size(); }
  /// `silent` is as in ReadoutWatch.
  Instant step(const SharedLinks& silent);

  /// Whether the planner is behind, so that new triggers should wait where admission sees them.
  bool is_full() const;
  bool is_over_share(ModuleId module) const { return module_classes_[module.value] == JobClass::bulk; }
  /// From each round's first input until its output was passed on.
  const CoarseHistogram& round_times() const { return round_times_; }

 private:
  /// All but `is_done` belongs to the other thread during a round.
  struct Work {
    Work(const Config& config, Instant now) : planner(config, now) {}

    Planner planner;
    PlanningInput input;
    PlanningOutput output;
    std::atomic<bool> is_done = false;
  };

  Instant next_round() const;
  /// Whether the planner may hold so many gaps that one record or window of them would be a long step.
  bool may_hold_many_gaps() const;
  /// Returns the work of the round.
  std::function<void()> start_round(Instant now);
  void finish_round_if_done();

  World& world_;
  BlobStore& blobs_;
  Instant last_doubt_;  ///< Nothing is shared from before this value of BlobStore::last_doubt().
  std::deque<Instant> doubted_at_;
  bool has_planned_ = false;  ///< Since it last forgot.
  Duration oldest_shared_;
  Geometry detector_;
  Dispatcher& dispatcher_;
  LeftPacks& left_packs_;
  Budget& budget_;
  OnRecord on_record_;
  std::shared_ptr<Work> work_;
  PlanningInput input_;
  SharedLinks silent_;
  uint64_t input_bytes_ = 0;
  int64_t input_work_ = 0;   ///< Of the wishes, at least, in the units of a Budget.
  uint64_t unrecorded_ = 0;  ///< Wishes that have no final record yet.
  uint64_t gaps_ = 0;        ///< Those reported since the planner last held none.
  Instant gaps_at_;          ///< When the last came.
  Instant input_since_ = never;
  Instant round_input_since_ = never;
  CoarseHistogram round_times_;

  bool is_under_way_ = false;
  bool is_behind_ = false;
  bool is_room_short_ = false;
  Instant last_round_;
  Instant due_ = never;
  Instant loaded_until_;
  std::vector<JobClass> module_classes_;
};

}  // namespace pluck

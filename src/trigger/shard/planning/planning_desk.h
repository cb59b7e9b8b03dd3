#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "core/histogram.h"
#include "trigger/model/left_pack_index.h"
#include "trigger/shard/dispatch/dispatcher.h"
#include "trigger/shard/planning/planner.h"

namespace pluck {

/// A shard's end of its Planner. It gathers the input, has one round of planning under way at a time, and
/// passes on what comes of it. A round runs at once, unless the planner holds so many gaps that it might be a
/// long step. Then it runs on another thread.
class PlanningDesk {
 public:
  PlanningDesk(World& world, const Config& config, const ShardBlock& block, Dispatcher& dispatcher);

  /// `log` is for LeftPackIndex::take_from(), and must last until the next call.
  void set_terms(PlanningTerms terms, const LogState& log);
  /// A final piece comes of each row.
  void plan(FetchBatch batch);
  void on_progress(Progress progress);
  PieceBatch take_pieces() { return std::exchange(pieces_, {}); }
  /// `silent` is as in ReadoutReview.
  Instant step(const SharedLinks& silent);

  /// Whether the planner is behind, so that new triggers should wait where admission sees them.
  bool is_full() const;
  std::vector<ModuleId> modules_over_share() const;
  /// From each round's first input until its output was passed on.
  const CoarseHistogram& round_times() const { return round_times_; }

 private:
  /// All but `is_done` belongs to the other thread during a round.
  struct Work {
    Work(const Config& config, const ShardBlock& block, Instant now) : planner(config, block, now) {}

    Planner planner;
    PlanningInput input;
    PlanningOutput output;
    std::atomic<bool> is_done = false;
  };

  Instant next_round() const;
  /// Of the batches that wait for a round, without sharing.
  uint64_t input_bytes() const;
  /// Whether the planner may hold so many gaps that one record or window of them would be a long step.
  bool may_hold_many_gaps() const;
  /// Returns the work of the round.
  std::function<void()> start_round(Instant now);
  void finish_round_if_done();

  World& world_;
  const ShardBlock& block_;
  Duration oldest_shared_;
  Geometry detector_;
  Dispatcher& dispatcher_;
  std::shared_ptr<Work> work_;
  PlanningInput input_;
  SharedLinks silent_;
  std::shared_ptr<const LeftPackIndex> left_packs_;
  const LogState* log_ = nullptr;
  std::map<TaskNumber, LeftPackIndex::Taken> taken_;  ///< Until the task's first Progress.
  PieceBatch pieces_;
  int64_t input_work_ = 0;   ///< Of the batches, at least, in the units of a Budget.
  uint64_t unrecorded_ = 0;  ///< Rows that have no final record yet.
  uint64_t gaps_ = 0;        ///< Those reported since the planner last held none.
  Instant gaps_at_;          ///< When the last came.
  Instant input_since_ = never;
  Instant round_input_since_ = never;
  CoarseHistogram round_times_;

  bool is_under_way_ = false;
  bool is_behind_ = false;
  bool is_room_short_ = false;
  bool is_wide_flood_ = false;
  bool is_intake_behind_ = false;
  Instant last_round_;
  Instant due_ = never;
  std::vector<JobClass> module_classes_;
};

}  // namespace pluck

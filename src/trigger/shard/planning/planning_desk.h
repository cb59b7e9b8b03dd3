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
/// passes on what comes of it. A shard that is inline has its rounds run on another thread under load.
class PlanningDesk {
 public:
  /// `budget` is that of the loop that calls plan().
  PlanningDesk(World& world, const Config& config, const ShardBlock& block, Dispatcher& dispatcher,
               Budget& budget, bool has_own_thread);

  /// `log` is for LeftPackIndex::take_from(), and must last until the next call.
  void set_terms(PlanningTerms terms, const LogState& log);
  /// A final piece comes of it. `new_bytes` are at least those that no earlier unsaved trigger needed.
  void plan(Wish&& wish, uint64_t new_bytes, Instant now);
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
  /// Whether the planner may hold so many gaps that one record or window of them would be a long step.
  bool may_hold_many_gaps() const;
  /// Returns the work of the round.
  std::function<void()> start_round(Instant now);
  void finish_round_if_done();

  World& world_;
  const ShardBlock& block_;
  bool has_own_thread_;
  Duration oldest_shared_;
  Geometry detector_;
  Dispatcher& dispatcher_;
  Budget& budget_;
  std::shared_ptr<Work> work_;
  PlanningInput input_;
  SharedLinks silent_;
  std::shared_ptr<const LeftPackIndex> left_packs_;
  const LogState* log_ = nullptr;
  std::map<TaskNumber, LeftPackIndex::Taken> taken_;  ///< Until the task's first Progress.
  PieceBatch pieces_;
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
  bool is_intake_behind_ = false;
  Instant last_round_;
  Instant due_ = never;
  Instant loaded_until_;
  std::vector<JobClass> module_classes_;
};

}  // namespace pluck

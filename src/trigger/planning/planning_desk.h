#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "trigger/planning/dispatcher.h"
#include "trigger/planning/planner.h"
#include "trigger/trigger.h"

namespace pluck {

/// The leader's end of its Planner. It gathers the input, has one round of planning under way at a time, and
/// passes on what comes of it. Under load the rounds run on a thread of their own.
class PlanningDesk {
 public:
  struct Hooks {
    /// Every sample of the trigger is in one of the packs, or in `missing`.
    std::function<void(TriggerId, RecordPacks packs, std::vector<Gap> missing)> on_record;
    /// The trigger must be planned again.
    std::function<void(TriggerId)> on_handed_back;
  };

  /// `budget` is that of the loop that calls plan().
  PlanningDesk(const TriggerContext& context, Dispatcher& dispatcher, Budget& budget, Hooks hooks);

  /// One of the hooks is called for it, now or later.
  void plan(const Trigger& trigger);
  void on_finished(FinishedJob finished) { input_.finished.push_back(std::move(finished)); }
  /// No later trigger shares what has been planned so far.
  void forget_all() { input_.forget = true; }
  Instant step();

  /// Whether the planner is behind, so that new triggers should wait where admission sees them.
  bool is_full() const;
  /// Where small triggers' new ranges on this module go.
  Lane lane_of(ModuleId module) const { return module_lanes_[module.value]; }

 private:
  /// All but `is_done` belongs to the other thread during a round.
  struct Work {
    Planner planner;
    PlanningInput input;
    PlanningOutput output;
    std::atomic<bool> is_done = false;
  };

  Instant next_round() const;
  /// Returns the work of the round.
  std::function<void()> start_round(Instant now);
  void finish_round_if_done();

  World& world_;
  Geometry detector_;
  Dispatcher& dispatcher_;
  Budget& budget_;
  Hooks hooks_;
  std::shared_ptr<Work> work_;
  PlanningInput input_;
  uint64_t input_bytes_ = 0;

  bool is_under_way_ = false;
  bool is_behind_ = false;
  Instant last_round_;
  Instant due_ = never;
  Instant loaded_until_;
  std::vector<Lane> module_lanes_;
};

}  // namespace pluck

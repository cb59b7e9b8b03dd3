// What passes between the leader and its Planner, which may work on another thread.
#pragma once

#include <vector>

#include "core/heap.h"
#include "format/builder_messages.h"
#include "trigger/budget.h"
#include "trigger/record_packs.h"

namespace pluck {

inline bool is_large(const Geometry& detector, SampleRange samples, size_t modules) {
  constexpr uint64_t most_small_bytes = 16U << 20;
  constexpr size_t most_small_modules = 32;
  return modules > most_small_modules || detector.module_bytes(samples) * modules > most_small_bytes;
}

/// A trigger whose samples can be fetched now.
struct Wish {
  TriggerId id;
  SampleRange samples;
  ModuleList modules;
  bool has_share = false;

  uint64_t bytes(const Geometry& detector) const { return detector.module_bytes(samples) * modules.size(); }
};

struct Order {
  Job job;
  JobNumber first_number;  ///< The planner's name for it.
  uint64_t bytes = 0;
  Instant created;
};

/// Moves a job of the large lane to the end of an earlier lane, unless a builder has it.
struct Promotion {
  JobNumber number;
  JobNumber new_number;
  Lane lane = Lane::small;
};

/// The parts of a job, taken together.
struct JobResult {
  std::vector<PackRef> packs;
  std::vector<Gap> gaps;           ///< Merged.
  std::vector<ModuleId> deferred;  ///< Those with a deferred link, ascending.
  std::vector<ModuleId> lagging;   ///< As in JobDone.
};

struct FinishedJob {
  Order order;
  JobResult result;
};

struct LaneLoad {
  bool has_room = false;  ///< Whether a job would go out at once.
  uint64_t backlog = 0;   ///< The bytes of unfinished jobs.
  Duration delay{};       ///< The age of the oldest of them.
};

struct PlanningInput {
  Instant now;
  ByLane<LaneLoad> loads;
  /// From here on nothing is shared with what was planned before.
  bool forget = false;
  std::vector<JobNumber> handed_out;  ///< Jobs of the large lane that went to a builder.
  std::vector<FinishedJob> finished;
  std::vector<Wish> wishes;
  /// What does not fit it is left to later rounds.
  Budget budget{INT64_MAX};
};

struct PlanningOutput {
  /// Every sample of the trigger is in one of the packs or lists, or in `missing`.
  struct Record {
    TriggerId id;
    absl::InlinedVector<uint32_t, 4> packs;  ///< Places in PlanningOutput::packs.
    std::vector<Gap> missing;
    std::vector<ListedPacks> lists;
  };

  std::vector<Order> orders;
  std::vector<Promotion> promotions;
  std::vector<PackRef> packs;
  std::vector<Record> records;
  /// A builder handed back one of these triggers' modules, so they must be wished for again.
  std::vector<TriggerId> handed_back;
  std::vector<Lane> module_lanes;  ///< Where small triggers' new ranges go.
  Instant due = never;             ///< When the planner next has something to do without input.
  bool is_behind = false;          ///< Whether some wishes are in no job yet.
  uint64_t work = 0;               ///< In the units of a Budget.

  void clear() {
    orders.clear();
    promotions.clear();
    packs.clear();
    clear_for_reuse(records);
    clear_for_reuse(handed_back);
    due = never;
  }
};

}  // namespace pluck

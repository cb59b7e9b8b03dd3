#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "trigger/model/shard_layout.h"
#include "trigger/shard/planning/catch_up_queue.h"
#include "trigger/shard/planning/fair_shares.h"
#include "trigger/shard/planning/lanes.h"
#include "trigger/shard/planning/open_windows.h"
#include "trigger/shard/planning/plan_pool.h"

namespace pluck {

/// Turns triggers into jobs, and finished jobs into records, such that a sample leaves its readout node once.
///
/// A trigger's window on each module is cut into slices. A slice that some job is fetching or has stored
/// comes from that job's packs. The others go into the open job of their group and class (see Lanes). The
/// slices cover the window exactly, and the record lists every gap that their jobs report in it. A trigger
/// waits for a job only while that lacks a link of its modules.
///
/// A slice that is still under way in a later class is fetched again, unless the disks are short of room. So
/// are the links of a slice that had a passing gap (see task_gaps.h).
///
/// A long trigger is not cut up itself. On each module it joins a SharedWindow, and only what it adds to that
/// is.
///
/// A trigger that lacks only the links of silent nodes gets an interim record. Those, and the records of
/// triggers that waited for a retry, are made at a pace. It slackens while new decisions wait for the
/// sequencer, since each record takes some of that thread from all groups.
class Planner {
 public:
  Planner(const Config& config, const ShardBlock& block, Instant now);
  Planner(const Planner&) = delete;
  Planner& operator=(const Planner&) = delete;

  /// One round. It touches nothing but itself and its arguments, and replaces `output`.
  void run(PlanningInput& input, PlanningOutput& output);

 private:
  /// A part of a SharedWindow that is in no job yet. It counts towards the window's `unfinished`.
  struct Extension {
    SharedWindow* window = nullptr;
    SampleRange range;
    JobClass job_class = JobClass::normal;
  };
  /// Those that waited for a task when it made progress, or for a window that is finished.
  struct Notice {
    std::vector<Plan*> plans;
    std::shared_ptr<Task> task;  ///< If it still awaits some modules.
  };

  void plan_wishes(std::vector<Wish>& wishes);
  void plan(Wish wish);
  bool can_share(const Task& task, const Plan& trigger, JobClass job_class) const;
  void cover_all(Plan& trigger);
  void join_windows(Plan& trigger);
  void cover_extensions();
  void cover(Plan& trigger, Lanes::Request wanted, uint32_t depth = 0);
  /// Cuts `slice` down to a first part that it takes from the task, or returns false. That part may be less
  /// than the slice in either case.
  bool take_from(const Task& task, Plan& trigger, Lanes::Request& slice, uint32_t depth);
  void depend_on(Plan& trigger, const std::shared_ptr<Task>& task);
  void on_progress(Progress& progress);
  void notify_dependants();
  void catch_up(const SharedLinks& silent);
  void note_held_up(Plan& plan);
  void try_interim(TriggerId id, const SharedLinks& silent);
  bool has_all_but(const Plan& plan, const RangeSet<LinkId>& links);
  void count_down(Plan& plan);
  void list_packs(SharedWindow& window);
  void finish(SharedWindow& window);
  PlanningOutput::Record& add_record(const Plan& trigger);
  void conclude(Plan& trigger);

  Geometry detector_;
  ReadoutGroups groups_;
  SizeLimit size_limit_;
  int64_t job_samples_;  ///< Of one module.
  uint64_t stripes_;
  size_t most_shared_jobs_;
  size_t most_shared_jobs_of_part_;  ///< For a trigger that other shards have parts of too.

  Budget budget_;  ///< Of the round in hand.
  Lanes lanes_;
  Duration sharing_time_;
  FairShares shares_;
  uint64_t plans_ = 0;
  PlanPool unfinished_;
  OpenWindows open_windows_;

  // What is left for when there is time.
  std::deque<Wish> unplanned_;
  std::deque<Extension> extensions_;  ///< Of one trigger.
  std::deque<Notice> to_notify_;
  size_t notified_ = 0;                        ///< Of the first of those.
  CatchUpQueue<Notice> late_notices_;          ///< Of retries.
  absl::btree_map<TriggerId, Plan*> held_up_;  ///< Until they have an interim record, or the final one.
  CatchUpQueue<TriggerId> interim_queue_;      ///< Those that are to be tried for one.
  Instant interim_queued_at_;
  /// Held up, but with no use for an interim record while `parked_for_` are the silent links.
  absl::btree_map<TriggerId, Plan*> parked_;
  SharedLinks parked_for_;
  Duration yielded_{};  ///< By this much the clock of the two queues is behind.

  // The round in hand.
  uint64_t round_ = 0;
  Instant now_;
  bool is_room_short_ = false;
  PlanningOutput* output_ = nullptr;
};

}  // namespace pluck

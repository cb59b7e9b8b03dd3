#pragma once

#include <deque>

#include "trigger/model/shard_layout.h"
#include "trigger/shard/planning/fair_shares.h"
#include "trigger/shard/planning/lanes.h"
#include "trigger/shard/planning/open_windows.h"
#include "trigger/shard/planning/recorder.h"

namespace pluck {

/// Turns batches of triggers into jobs, such that a sample leaves its readout node once. Its Recorder turns
/// finished jobs into pieces of records.
///
/// A row's window on each module is cut into slices. A slice that some job is fetching or has stored comes
/// from that job's packs. The others go into the open job of their group and class (see Lanes). Either way
/// the row joins its batch's use of the job. The slices cover the window exactly, and the record lists every
/// gap that their jobs report in it.
///
/// A slice that is still under way in a later class is fetched again, unless the disks are short of room. So
/// are the links of a slice that had a passing gap (see task_gaps.h).
///
/// A long row among many of its kind is not cut up itself. On each module it uses a SharedWindow, and only
/// what it adds to that is.
class Planner {
 public:
  Planner(const Config& config, const ShardBlock& block, Instant now);
  Planner(const Planner&) = delete;
  Planner& operator=(const Planner&) = delete;

  /// One round. It touches nothing but itself and its arguments, and replaces `output`.
  void run(PlanningInput& input, PlanningOutput& output);

 private:
  /// A part of a SharedWindow that is in no job yet. It holds the window's row open.
  struct Extension {
    SharedWindow* window = nullptr;
    SampleRange range;
    JobClass job_class = JobClass::normal;
  };
  /// The row in hand, which is a trigger's or a window's.
  struct Turn {
    RowRef row;
    std::span<const ModuleId> modules;
    JobClass job_class = JobClass::normal;  ///< On modules that are within their share.
    size_t most_shared_jobs = 0;
    uint64_t number = 0;
  };

  void finish_what_is_due();
  void plan_batches();
  void plan_rows(PlannedBatch& batch);
  JobClass choose_class(const FetchBatch::Row& row, const FetchTerms& terms);
  void join_windows(const Turn& turn);
  void cover_extensions();
  void cover_all(const Turn& turn, Lanes::Lane& lane);
  void cover(const Turn& turn, Lanes::Lane& lane, Lanes::Request wanted);
  bool can_share(const Task& task, const Turn& turn, JobClass job_class) const;
  /// Cuts `slice` down to a first part that it takes from the task, or returns false. That part may be less
  /// than the slice in either case.
  bool take_despite_gaps(const Task& task, const Turn& turn, const Lanes::Lane& lane, Lanes::Request& slice);
  void use(const Turn& turn, Task& task);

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
  OpenWindows open_windows_;
  Recorder recorder_;
  uint64_t turns_ = 0;  ///< Stints are numbered from it too.

  // What is left for when there is time.
  std::deque<Extension> extensions_;  ///< Of one trigger.
  PlannedBatch* half_planned_ = nullptr;
  std::deque<FetchBatch> unplanned_;

  // The round in hand.
  uint64_t round_ = 0;
  Instant now_;
  bool is_room_short_ = false;
  bool is_wide_flood_ = false;
};

}  // namespace pluck

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "trigger/planning/coverage.h"
#include "trigger/planning/module_lanes.h"
#include "trigger/planning/open_windows.h"
#include "trigger/planning/plan_pool.h"

namespace pluck {

/// Turns triggers into jobs, and finished jobs into records, such that a sample leaves its readout node once.
///
/// A trigger's window on each module is cut into slices. A slice that some job is fetching or has stored
/// comes from that job's pack. The others go into the open job of their lane, which is closed after a few
/// milliseconds or megabytes, so a large trigger is striped over many builders. The slices cover the window
/// exactly, and the record lists every gap that their jobs report in it.
///
/// A slice that is still under way in a later lane is fetched again if that is far less work than the job
/// that has it. Otherwise the trigger shares that job, and takes it into its own lane if no builder has it
/// yet.
///
/// A long trigger is not cut up itself. On each module it joins a SharedWindow, and only what it adds to that
/// is.
class Planner {
 public:
  Planner(const Config& config, Instant now);

  /// One round. It touches nothing but itself and its arguments, and replaces `output`.
  void run(PlanningInput& input, PlanningOutput& output);

 private:
  struct OpenJob {
    std::shared_ptr<Task> task;

    std::vector<std::vector<SampleRange>> ranges;  ///< By module.
    Instant last_sealed;
    size_t last_dependants = 0;
    uint64_t room_for_riders = 0;  ///< In bytes.
  };

  /// A part of a SharedWindow that is in no job yet. It counts towards the window's `unfinished`.
  struct Extension {
    SharedWindow* window = nullptr;
    SampleRange range;
    Lane lane = Lane::small;
  };
  struct Attempt {
    Tasks tasks;
    SharedWindows windows;
  };

  void plan_wishes(std::vector<Wish>& wishes);
  Lane choose_lane(const Plan& trigger);
  /// Whether the trigger may take samples from the task, which this may move into the trigger's lane.
  bool share(Task& task, const Plan& trigger, Lane lane);
  bool share_large(Task& task, const Plan& trigger, Lane lane);
  void plan(Wish wish);
  void cover_all(Plan& trigger, Lane lane);
  void cover_again(Plan& trigger, const Tasks& earlier, Lane lane);
  void join_windows(Plan& trigger, Lane lane);
  void join_windows_again(Plan& trigger, const SharedWindows& earlier, Lane lane);
  void cover_extensions();
  void cover(Plan& trigger, ModuleId module, SampleRange range, Lane lane);
  /// Returns the task that will fetch the range.
  const std::shared_ptr<Task>& request(const Plan& trigger, ModuleId module, SampleRange range, Lane lane);
  uint64_t most_bytes(Lane lane) const;
  void depend_on(Plan& trigger, const std::shared_ptr<Task>& task) const;
  void seal(OpenJob& open);
  void seal_due_jobs();
  void on_finished(FinishedJob& finished);
  void notify_dependants();
  void count_down(Plan& plan);
  void finish(SharedWindow& window);
  void conclude(Plan& trigger);
  void hand_back(Plan& trigger);

  Geometry detector_;

  Duration job_interval_;
  int64_t job_samples_;  ///< Of one module.
  uint64_t stripes_;
  uint64_t short_jobs_backlog_;  ///< Below it a lane's jobs are short.

  Coverage coverage_;
  Duration sharing_time_;
  ModuleLanes module_lanes_;
  std::vector<uint32_t> sector_of_;    ///< By module.
  ByLane<std::vector<OpenJob>> open_;  ///< By sector.
  ByLane<uint64_t> most_bytes_;
  uint64_t plans_ = 0;
  absl::flat_hash_map<JobNumber, std::shared_ptr<Task>> sealed_;  ///< Until they are finished.
  JobNumber last_number_;
  absl::btree_map<TriggerId, Attempt> handed_back_;  ///< Until they are wished for again.
  PlanPool unfinished_;
  OpenWindows open_windows_;

  // What is left for when there is time.
  std::deque<Wish> unplanned_;
  std::deque<Extension> extensions_;          ///< Of one trigger.
  std::deque<std::vector<Plan*>> to_notify_;  ///< The dependants of finished tasks and windows.
  size_t notified_ = 0;                       ///< Of the first of those.

  // The round in hand.
  uint64_t round_ = 0;
  Instant now_;
  Budget budget_;
  ByLane<LaneLoad> loads_;
  PlanningOutput* output_ = nullptr;
};

}  // namespace pluck

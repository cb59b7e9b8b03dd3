#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "trigger/shard/planning/coverage.h"
#include "trigger/shard/planning/job_pace.h"

namespace pluck {

/// Gathers ranges of samples into jobs. An open job is sealed after a few milliseconds or megabytes.
///
/// Triggers that may not share samples, such as those of two runs, ripen in any order. So each kind has a
/// lane of its own, with its own Coverage and open jobs, and none spoils another's sharing or cuts its jobs
/// short. A lane lasts while it has a task that may be shared.
class Lanes {
 public:
  struct Key {
    Cohort cohort;
    SharedLinks only;  ///< As in FetchTerms.
    /// A lane of depth N + 1 asks again for the links that had passing gaps in the lane of depth N.
    uint32_t depth = 0;

    friend bool operator==(const Key&, const Key&) = default;
  };
  struct OpenJob {
    TaskPtr task;
    uint64_t bytes = 0;
    uint64_t most_bytes = 0;
    Instant last_sealed;
    /// In the order of their requests. To append to a list for each module would miss the cache each time.
    std::vector<std::pair<ModuleId, SampleRange>> ranges;
  };
  struct Lane {
    Key key;
    Coverage coverage;
    std::vector<ByClass<OpenJob>> open;  ///< By group.
  };
  /// Samples that a row wants of one module.
  struct Request {
    ModuleId module;
    SampleRange range;
    JobClass job_class = JobClass::normal;
    /// In a lane of depth 0 it is null, and all links of the lane are wanted.
    const RangeSet<LinkId>* links = nullptr;
  };

  /// `groups` and `budget` must outlive it.
  Lanes(const Config& config, const ReadoutGroups& groups, Budget& budget);

  /// Sealed jobs go to `output`. Nothing is shared with the tasks that were created before `shared_since`.
  void begin_round(Instant now, Instant shared_since, PlanningOutput& output);
  /// Nor with the tasks that these groups have now.
  void forget(const RangeSet<uint32_t>& groups);
  /// It stays valid for the round.
  Lane& lane_of(const Key& key) { return last_ != nullptr && last_->key == key ? *last_ : find_or_open(key); }
  /// For the jobs that are opened from now on: the size of their parts, if the trigger in hand is large.
  void set_stripe_bytes(std::optional<uint64_t> bytes) { stripe_bytes_ = bytes; }
  /// Returns the task that will fetch the samples.
  Task& request(Lane& lane, TriggerId trigger, HeldTime held, const Request& wanted);
  /// `has_room` is as in PlanningInput.
  void seal_due_jobs(std::span<const ByClass<bool>> has_room);

  /// A task is kept from its sealing until it is finished.
  Task& sealed(TaskNumber number) const { return *sealed_.at(number); }
  /// `fetch_time` is as in Progress.
  void finish(TaskNumber number, Duration fetch_time);
  /// Takes Progress::spent.
  void reuse(uint32_t group, std::vector<ModuleRanges> spent);

 private:
  Lane& find_or_open(const Key& key);
  bool can_join(const OpenJob& open, HeldTime held, const Request& wanted) const;
  void seal_if_due(Lane& lane, uint32_t group, JobClass job_class, bool has_room);
  void seal(Lane& lane, uint32_t group, JobClass job_class);
  std::vector<ModuleRanges> by_module(const OpenJob& open, uint32_t group);

  Geometry detector_;
  const ReadoutGroups& groups_;
  Budget& budget_;
  JobPace pace_;
  std::vector<uint64_t> gathered_bytes_;  ///< By group.
  Coverage blank_coverage_;
  std::vector<uint32_t> places_;  ///< By module. Only by_module() has any but zeros in it.
  /// By group. A busy one has the same modules in each job, and would allocate a list for each.
  std::vector<std::vector<std::vector<ModuleRanges>>> spare_lists_;

  std::vector<std::unique_ptr<Lane>> lanes_;
  Lane* last_ = nullptr;
  std::optional<uint64_t> stripe_bytes_;
  absl::flat_hash_map<TaskNumber, TaskPtr> sealed_;
  TaskNumber last_number_;

  // The round in hand.
  Instant now_;
  PlanningOutput* output_ = nullptr;
};

}  // namespace pluck

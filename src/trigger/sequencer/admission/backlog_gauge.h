#pragma once

#include <vector>

#include "net/world.h"
#include "trigger/model/planning.h"

namespace pluck {

/// Says how long the work ahead of a new trigger will take in each group and class, from the bytes of its
/// unfinished jobs and the speed at which they have been seen to finish. A job ends with its slowest part, so
/// that is the speed of the group's slowest host that answers.
class BacklogGauge {
 public:
  /// `backlogs` are by group, and are kept up to date by the caller.
  BacklogGauge(World& world, std::span<const ByClass<JobBacklog>> backlogs, size_t builders);

  /// Measures. Call it every few milliseconds.
  void review();

  Duration wait(uint32_t group, JobClass job_class) const { return drains_[group][job_class].wait; }
  /// How long all groups together take for this much.
  Duration time_for(uint64_t bytes) const;
  /// For how long reserved jobs have waited while no job at all has finished.
  Duration stall() const { return stall_; }
  /// The same for jobs of any class.
  Duration standstill() const { return standstill_; }

 private:
  struct Drain {
    double bytes_per_second = 0;
    Duration wait{};
    Instant measured_since;
    uint64_t finished_before = 0;

    void measure(const JobBacklog& backlog, Instant now);
  };

  World& world_;
  std::span<const ByClass<JobBacklog>> backlogs_;
  std::vector<ByClass<Drain>> drains_;  ///< By group.
  double bytes_per_second_ = 1;         ///< Of the normal class, in all groups.
  Duration stall_{};
  Duration standstill_{};
  Instant progress_at_;
  uint64_t bytes_finished_ = 0;
};

}  // namespace pluck

#pragma once

#include <vector>

#include "trigger/model/job_limits.h"

namespace pluck {

/// When each group's open jobs are due.
///
/// A small part costs its host as much as a full one does in wake-ups, messages and syncs. To hand those out
/// much faster than they finish gains a few milliseconds, and keeps a host that is short of processor time
/// so. So between hosts a small job waits for as many ticks as its group's jobs take (journal/ten-racks.md).
class JobPace {
 public:
  static constexpr Duration longest_interval = 40ms;
  static constexpr uint64_t small_part_bytes = 256U << 10;

  /// `groups` must outlive it.
  JobPace(const Config& config, const ReadoutGroups& groups)
      : groups_(groups), tick_(job_interval(config, groups)), job_times_(groups.size()) {}

  /// From a normal job's sealing to its end.
  void note_job_time(uint32_t group, Duration time) {
    job_times_[group] += (std::min(time, longest_interval * 9 / 8) - job_times_[group]) / 8;
  }

  /// All groups have the same ticks, so the leader wakes once for them all.
  Instant due(uint32_t group, Instant last_sealed, uint64_t bytes) const {
    const bool may_wait =
        tick_ >= job_interval_between_hosts && bytes < small_part_bytes * groups_[group].hosts.size();
    const Duration interval = tick_ * (may_wait ? std::max<int64_t>(1, job_times_[group] / tick_) : 1);
    return last_sealed - last_sealed.time_since_epoch() % interval + interval;
  }

 private:
  const ReadoutGroups& groups_;
  Duration tick_;
  std::vector<Duration> job_times_;  ///< By group: a moving average.
};

}  // namespace pluck

#pragma once

#include <vector>

#include "trigger/model/job_limits.h"

namespace pluck {

/// When each group's open jobs are due.
///
/// A small part costs its host as much as a full one does in wake-ups, messages and syncs. To hand those out
/// much faster than they finish gains a few milliseconds, and keeps a host that is short of processor time
/// so. So if a group has such a host, a small job waits for up to as many ticks as the group's jobs take.
/// Jobs that only wait for the network and the disks go at every tick (journal/the-median-wait.md).
class JobPace {
 public:
  static constexpr Duration longest_interval = 40ms;
  static constexpr uint64_t small_part_bytes = 256U << 10;
  /// A host is to spend at most one part in this many of its time on fetching small parts.
  static constexpr int interval_per_fetch = 10;

  /// `groups` must outlive it.
  JobPace(const Config& config, const ReadoutGroups& groups)
      : groups_(groups), tick_(job_interval(config, groups)), intervals_(groups.size()) {}

  /// Of a normal job: the time from its sealing to its end, and FetchTimes::note() of its report.
  void note_job(uint32_t group, Duration time, Duration fetch_time) {
    add_to_average(intervals_[group], std::min(time, interval_per_fetch * fetch_time));
  }

  /// All groups have the same ticks, so the leader wakes once for them all.
  Instant due(uint32_t group, Instant last_sealed, uint64_t bytes) const {
    const bool may_wait =
        tick_ >= job_interval_between_hosts && bytes < small_part_bytes * groups_[group].hosts.size();
    const Duration interval = tick_ * (may_wait ? std::max<int64_t>(1, intervals_[group] / tick_) : 1);
    return last_sealed - last_sealed.time_since_epoch() % interval + interval;
  }

  /// One outlier moves it by little.
  static void add_to_average(Duration& average, Duration interval) {
    average += (std::min(interval, longest_interval * 9 / 8) - average) / 8;
  }

 private:
  const ReadoutGroups& groups_;
  Duration tick_;
  std::vector<Duration> intervals_;  ///< By group.
};

/// Shows which hosts are short of processor time. To fetch and compress a part on its own host needs nothing
/// else, and takes half a millisecond where there is enough.
class FetchTimes {
 public:
  explicit FetchTimes(size_t builders) : intervals_(builders) {}

  /// Takes the parts of a normal job, and returns the usual time of the slowest of their builders.
  Duration note(std::span<const Part> parts) {
    Duration longest{};
    for (const Part& part : parts) {
      if (part.builder < intervals_.size() && part.pack.blob.size > 0) {
        JobPace::add_to_average(intervals_[part.builder], JobPace::interval_per_fetch * part.fetch_time);
        longest = std::max(longest, intervals_[part.builder]);
      }
    }
    return longest / JobPace::interval_per_fetch;
  }

 private:
  std::vector<Duration> intervals_;  ///< By builder: the one that it could keep up.
};

}  // namespace pluck

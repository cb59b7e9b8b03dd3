#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "client/status.h"

namespace pluck {

/// The log's state names the runs that wait for the archive without a volume, but neither their age nor their
/// size. This looks each up once, on a thread of its own.
class WaitingRuns {
 public:
  explicit WaitingRuns(const Config& config);

  /// Takes each poll of the cluster.
  void add(const ClusterStatus& status);
  /// Those of archive_lag.h, for the runs that have been looked up.
  std::vector<Metric> metrics(DetectorTime now) const;

 private:
  struct Run {
    std::optional<DetectorTime> started_at;
    uint64_t bytes = 0;
  };

  void look_up(const std::stop_token& stop);

  const Config& config_;
  mutable std::mutex mutex_;  ///< Guards the three members after changed_.
  std::condition_variable_any changed_;
  RangeSet<RunNumber> unknown_;
  std::map<RunNumber, Run> known_;
  LogPosition era_;  ///< Run numbers may repeat in another.
  std::jthread thread_;
};

}  // namespace pluck

#pragma once

#include "trigger/planning/dispatcher.h"

namespace pluck {

/// Says how long the work ahead of a new trigger will take, from the bytes of unfinished jobs and the speed
/// at which the cluster has been seen to finish them.
class BacklogGauge {
 public:
  BacklogGauge(World& world, const Dispatcher& dispatcher, size_t builders);

  /// Measures. Call it every few milliseconds.
  void review(Duration inbox_delay);

  Duration time_without_progress() const { return world_.now() - progress_at_; }
  Duration time_for(uint64_t bytes) const;
  /// The wait behind this lane and the earlier ones.
  Duration wait(Lane lane) const;

 private:
  World& world_;
  const Dispatcher& dispatcher_;
  double bytes_per_second_;
  Duration inbox_delay_{};
  ByLane<Duration> delays_;
  Instant progress_at_;
  uint64_t finished_at_last_review_ = 0;
  Instant measured_since_;
  uint64_t finished_before_ = 0;
};

}  // namespace pluck

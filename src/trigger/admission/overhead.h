#pragma once

#include <map>

#include "core/config.h"
#include "trigger/trigger.h"

namespace pluck {

/// The disk room that triggers whose windows have yet to end will take beyond their samples (S4).
///
/// Packs and pages are written in whole blocks, so each tick of the job interval in which a trigger ripens
/// costs some, however small the trigger is. Ripe triggers do not count: they are stored at once, and then
/// show in the free room, or else they gather into few jobs and pages.
class Overhead {
 public:
  Overhead(const Config& config, Duration job_interval);

  /// Returns by how much bytes() has grown.
  uint64_t add(const Trigger& trigger, Instant now);
  void forget_ripe(Instant now);
  uint64_t bytes() const { return bytes_; }

 private:
  struct Tick {
    uint64_t triggers = 0;
    uint64_t packs = 0;

    uint64_t bytes() const;
  };

  int64_t tick_of(Instant time) const { return time.time_since_epoch() / job_interval_; }

  Duration job_interval_;
  uint64_t links_per_module_;
  uint64_t most_packs_;  ///< In one tick.
  std::map<int64_t, Tick> ticks_;
  uint64_t bytes_ = 0;
};

}  // namespace pluck

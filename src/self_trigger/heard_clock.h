#pragma once

#include "net/world.h"

namespace pluck {

/// Detector time by the leader's last word, since this host's clock may be wrong.
class HeardClock {
 public:
  explicit HeardClock(const World& world) : world_(world) { hear(world.clock()); }

  void hear(DetectorTime time) { offset_ = time.time_since_epoch() - world_.now().time_since_epoch(); }
  /// It errs on the early side: a new leader tells the earliest time that is possible.
  DetectorTime now() const { return DetectorTime{world_.now().time_since_epoch() + offset_}; }
  /// It errs on the late side.
  DetectorTime latest() const { return std::max(now(), world_.clock()); }

 private:
  const World& world_;
  Duration offset_{};
};

}  // namespace pluck

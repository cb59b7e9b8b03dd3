#pragma once

#include <map>
#include <set>

#include "format/search_log.h"
#include "self_trigger/pulse.h"

namespace pluck {

/// Counts the clusters of the last burst_span. A supernova is all over the detector, and a fault is not. So
/// clusters that begin on one channel count as one, and one link gives at most half of a burst.
class BurstWatch {
 public:
  explicit BurstWatch(const Geometry& detector) : detector_(detector) {}

  /// Whether there is a burst, with the cluster that has this first pulse.
  bool add(const Pulse& first, uint32_t dump_clusters);
  /// Clusters before this time count no more.
  void forget_before(DetectorTime time);
  uint64_t count() const { return count_; }

 private:
  void change(uint32_t wire, int by);

  Geometry detector_;
  DetectorTime begin_;
  std::map<uint32_t, DetectorTime> latest_;  ///< By wire.
  std::set<std::pair<DetectorTime, uint32_t>> by_time_;
  std::map<uint32_t, uint32_t> of_link_;
  uint32_t most_of_link_ = 0;
  uint64_t count_ = 0;
};

}  // namespace pluck

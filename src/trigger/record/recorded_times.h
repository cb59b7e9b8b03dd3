#pragma once

#include <span>
#include <vector>

#include "trigger/peers/module_watch.h"
#include "trigger/peers/node_sets.h"
#include "trigger/trigger.h"

namespace pluck {

/// Rings know which timestamps they have used, but not those of the rings before them. So the log's state has
/// the times of all complete records, and each Keep passes them on (R2).
///
/// Rings that have had no Keep take all that lies beyond their beginning for the work of earlier rings. They
/// may have been there while other modules' records were saved, so a node is told only of the times up to its
/// own modules' last record.
class RecordedTimes {
 public:
  RecordedTimes(const Config& config, const LogState& inherited);

  /// The trigger's record is complete.
  void add(const Trigger& trigger);

  const Recorded& all() const { return all_; }
  bool overlaps_inherited(TimeRange window) const { return inherited_.overlaps(window); }
  /// By readout node: no complete record of its modules ends later.
  std::vector<DetectorTime> ends_by_node() const;
  /// For the log's state. It leaves out the modules that no rings could be misled about.
  std::vector<RecordedLag> lags(std::span<const ReadoutState> readouts) const;

 private:
  size_t nodes_;
  NodeSets sets_;
  RangeSet<DetectorTime> inherited_;
  Recorded all_;
  std::vector<DetectorTime> ends_;  ///< By module.
};

}  // namespace pluck

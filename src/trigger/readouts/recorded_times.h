#pragma once

#include <span>
#include <vector>

#include "trigger/model/node_sets.h"
#include "trigger/model/rows.h"
#include "trigger/readouts/module_watch.h"

namespace pluck {

/// Rings know which timestamps they have used, but not those of the rings before them. So the log's state has
/// the times of all complete records, and each Keep passes them on (R2).
///
/// Rings that are still shut take all of those for the work of earlier rings. They
/// may have been there while other modules' records were saved, so a node is told only of the times up to its
/// own modules' last record.
class RecordedTimes {
 public:
  /// The log may put a module's end this much too late. No host gets new rings as quickly.
  static constexpr Duration tolerance = 100ms;

  RecordedTimes(const Config& config, const LogState& inherited);

  /// Leaves few ranges, which may have more than the windows.
  static void add_window(RangeSet<DetectorTime>& times, TimeRange window);
  /// The same for the windows of some of the rows.
  static void add_windows(RangeSet<DetectorTime>& times, const Rows& rows, RowSet set);

  /// A record of this window is complete.
  void add(TimeRange window, std::span<const ModuleId> modules);
  /// So are those of some of the rows. One without samples counts for nothing.
  void add(const Rows& rows, RowSet complete);
  /// The trigger's record may yet be complete, with whatever its nodes' clocks have passed so far.
  void add_passed(const TriggerRow& trigger, std::span<const ReadoutState> readouts);
  /// The same with all samples of the links that are not awaited. It does not go into the lags.
  void add_interim(const TriggerRow& trigger, const RangeSet<LinkId>& awaited);

  const Recorded& all() const { return all_; }
  /// By readout node: no such record has a later sample of it.
  std::vector<DetectorTime> ends_by_node() const;
  /// For the log's state. It leaves out the modules that no rings could be misled about.
  std::vector<RecordedLag> lags(std::span<const ReadoutState> readouts) const;

 private:
  void note_end(ModuleId module, DetectorTime end);

  const Config& config_;
  NodeSets sets_;
  DetectorTime inherited_end_;
  Recorded all_;
  std::vector<DetectorTime> ends_;          ///< By module.
  std::vector<DetectorTime> interim_ends_;  ///< By readout node.
};

}  // namespace pluck

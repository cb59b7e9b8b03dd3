#pragma once

#include <span>
#include <vector>

#include "format/page.h"
#include "trigger/model/rows.h"
#include "trigger/readouts/module_watch.h"

namespace pluck {

/// A trigger means the samples that its nodes had when their clocks passed its window, whether or not they
/// have reached a complete record. A PassWatch knows those times only for its own leader. So the log's state
/// has the triggers' times and how far each node's rings had come, and the next leader starts from that (R2).
class PassedLog {
 public:
  PassedLog(const PassedTimes& inherited, size_t readouts);

  void add_window(TimeRange window);
  void add_windows(const Rows& rows);
  /// For the log's state.
  PassedTimes update(std::span<const ReadoutState> readouts, Instant now);

 private:
  RangeSet<DetectorTime> asked_;
  std::vector<DetectorTime> reached_;  ///< By node.
};

}  // namespace pluck

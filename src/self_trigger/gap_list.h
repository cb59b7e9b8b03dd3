#pragma once

#include <map>

#include "format/search_log.h"

namespace pluck {

/// The gaps that the log does not have yet.
class GapList {
 public:
  void add(TimeRange during, Range<ModuleId> modules);
  void add(TimeRange during, const RangeSet<ModuleId>& modules);
  void forget_before(DetectorTime time);
  /// At most max_search_gaps, which cover more than the true ones if need be.
  std::vector<SearchGap> within(TimeRange during) const;

 private:
  std::map<ModuleId, RangeSet<DetectorTime>> times_;
};

}  // namespace pluck

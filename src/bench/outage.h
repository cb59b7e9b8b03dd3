// For a trial in which some readout nodes are expected to fail: whose waits and gaps that explains.
#pragma once

#include <string>
#include <vector>

#include "bench/tally.h"
#include "core/config.h"
#include "records/record.h"

namespace pluck {

/// Sorts a run's records by whether they need a link of the named nodes.
class OutageTally {
 public:
  /// Each name is that of a readout node, or of a host that has some.
  static Result<OutageTally> create(const Config& config, const std::vector<std::string>& names);

  /// `waits` is as in the Tally, and sorted.
  void add(const Record& record, std::span<const TriggerWait> waits);
  void add_refusals(const Tally& tally);

  std::vector<std::string> names;
  WaitsByKind untouched;
  WaitsByKind touched;
  std::vector<Histogram> untouched_series;  ///< By second.
  uint64_t unexplained_refusals = 0;        ///< Those that name no module of these nodes as their cause.
  uint64_t excused = 0;                     ///< Incomplete records whose gaps are all on those links.

 private:
  RangeSet<LinkId> links_;
  std::vector<bool> is_touched_;  ///< By module.
};

}  // namespace pluck

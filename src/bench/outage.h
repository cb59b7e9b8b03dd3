// For a trial in which some readout nodes are expected to fail: whose waits and gaps that explains.
#pragma once

#include <string>
#include <vector>

#include "core/config.h"
#include "log/selection.h"
#include "records/record.h"

namespace pluck {

/// The named nodes, and what needs them.
class ExpectedOutage {
 public:
  /// Each name is that of a readout node, or of a host that has some.
  static Result<ExpectedOutage> create(const Config& config, const std::vector<std::string>& names,
                                       RunSettings settings);

  /// Only the leader knows what a sequential selector chooses, so that may always need them.
  bool touches(const Decision& decision, ModuleSelection& selection) const;
  /// Whether it has gaps, and all of them are on their links.
  bool excuses(const Record& record) const;

  std::vector<std::string> names;
  RunSettings settings;  ///< Of the run.

 private:
  RangeSet<LinkId> links_;
  std::vector<bool> is_touched_;  ///< By module.
};

}  // namespace pluck

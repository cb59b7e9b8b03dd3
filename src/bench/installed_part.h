// Traffic is drawn for a detector that has only the installed modules, numbered without holes.
#pragma once

#include "bench/mix.h"
#include "format/decision.h"

namespace pluck {

class InstalledPart {
 public:
  InstalledPart(const Geometry& whole, const ModuleSet& uninstalled);

  const Geometry& detector() const { return detector_; }
  /// With its groups in this part's numbers.
  TrafficSpec within(TrafficSpec spec) const;
  /// From this part's numbers to the whole detector's.
  void renumber(Selector& selector) const;

 private:
  Geometry detector_;
  std::vector<ModuleId> modules_;  ///< Empty if all are installed.
};

}  // namespace pluck

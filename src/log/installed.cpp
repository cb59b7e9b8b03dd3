#include "log/installed.h"

namespace pluck {

Result<> check_only_grows(const ModuleSet& proposed, const ModuleSet& present, const LogState& state) {
  if (const ModuleSet removed = proposed - present - state.uninstalled; !removed.empty()) {
    return failure(
        "detector.installed only grows while the cluster is up, and lacks module {0}. Put that back, and use "
        "`pluck exclude --module {0}`, or else take the file up with `pluck down` and `pluck up` on every "
        "host",
        removed.ranges.front().begin);
  }
  return {};
}

void set_uninstalled(LogState& state, const Geometry& detector, ModuleSet uninstalled) {
  state.excluded = state.excluded - detector.links_of(state.uninstalled);
  state.excluded.add(detector.links_of(uninstalled));
  state.uninstalled = std::move(uninstalled);
}

}  // namespace pluck

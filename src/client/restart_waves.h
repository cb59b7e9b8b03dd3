// Which stale nodes may restart together. Each is out for a moment, and its role's others do without it as
// they do without a failed rack. One after another, the nodes of 200 hosts would take ten minutes.
#pragma once

#include "client/restart_order.h"

namespace pluck {

/// `first`, which next_restart_step() has let go, and those that may go with it. `proven` nodes of its role
/// have come back from this restart. A wave has one more at most, so a bad program still stops at its first
/// node.
std::vector<const Node*> wave_of(const Config& config, const ClusterStatus& status,
                                 std::span<const StaleNode> stale, const Node& first, size_t proven);

}  // namespace pluck

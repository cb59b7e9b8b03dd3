// cluster.spare: the hosts and nodes of the plan that may be absent.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "config/section.h"
#include "core/config.h"

namespace pluck {

/// The names of hosts and nodes, with their ranges written out.
std::vector<std::string> read_spares(Section& cluster);
/// A link node goes with its readout node, and an archiver with the last of its host's storage nodes.
void mark_spares(Section& cluster, std::span<const std::string> names, Config& config);

/// Fails if the cluster has kept an earlier format, and yet has spares or lacks modules.
Result<> check_format_suffices(const Config& config);

}  // namespace pluck

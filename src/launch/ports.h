#pragma once

#include <set>
#include <span>
#include <string>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Fails, naming the port, if the node could not listen on all of its ports. It allows a moment for a dying
/// process to let go of them.
Result<> check_ports(const Config& config, const Node& node);

/// The hosts of those nodes at whose port a connection is refused, and at none accepted, which shows that
/// they do not run just now. A host that is silent shows nothing.
std::set<std::string> hosts_that_refuse(const Config& config, std::span<const Node> nodes);

}  // namespace pluck

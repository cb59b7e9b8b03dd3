#pragma once

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Fails, naming the port, if the node could not listen on all of its ports. It allows a moment for a dying
/// process to let go of them.
Result<> check_ports(const Config& config, const Node& node);

}  // namespace pluck

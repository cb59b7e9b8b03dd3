#pragma once

#include "core/config.h"

namespace pluck {

/// The finders and then the self-triggers that the plan would have, whether or not they are switched on. They
/// have neither ids nor ports yet.
std::vector<Node> nodes_outside_plan(const Config& config);
/// Adds those of this role after all other nodes. False if their ports would run past the last.
bool add_outside_plan(Role role, Config& config);

}  // namespace pluck

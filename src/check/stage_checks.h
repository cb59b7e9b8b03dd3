// What `pluck apply` requires, and advises, when hosts come and go or more modules are installed.
#pragma once

#include <string>
#include <vector>

#include "client/status.h"

namespace pluck {

/// Fails, and says what to do first, if the file lets a node be absent that is needed, or takes a module
/// away.
Result<> check_stage(const Config& in_force, const Config& proposed, const ClusterStatus& status);

/// What is left to do once it is applied, in sentences.
std::vector<std::string> steps_after(const Config& in_force, const Config& proposed, const LogState& state);

}  // namespace pluck

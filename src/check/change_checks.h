// What `pluck apply` makes sure of before it logs a file.
#pragma once

#include "config/in_force.h"

namespace pluck {

/// One for each pair of hosts between which links would move. Its key names them all.
std::vector<Difference> moved_links(const Config& in_force, const Config& proposed);

/// Whether the running cluster can take the proposal. If not, the error says what to do, and what that costs.
Result<> check_change(const Config& in_force, const Proposal& proposal, const std::filesystem::path& file);

/// Whether it lets nodes come or go, or installs modules.
bool is_of_stage(const Difference& difference);

}  // namespace pluck

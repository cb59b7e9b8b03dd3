// A copy of a cluster's folder has the original's credentials and addresses, so whatever runs in it would
// command the original. Nothing does until an operator has said what the copy is for.
#pragma once

#include "config/host_copy.h"

namespace pluck {

/// Fails if the folder that has the copy is a duplicate of one that still exists.
Result<> check_not_a_duplicate(const HostCopy& copy, const std::filesystem::path& file);

/// Fails if the folder has been copied here from another machine, and this is none of the hosts of `config`,
/// which is what commands would work from. So the copy cannot be meant to replace one.
Result<> check_not_taken_away(const CopyOrigin& origin, const Config& config);

/// Fails if a copy in force was made for another file or in another folder, and `file` describes a cluster
/// that listens elsewhere. That also finds a duplicate whose original is on another machine.
Result<> check_is_same_cluster(const HostCopy& in_force, const std::filesystem::path& file);

}  // namespace pluck

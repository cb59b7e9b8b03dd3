// Whether the storage nodes that are at work can make two copies.
#pragma once

#include <span>

#include "client/status.h"

namespace pluck {

/// Fails, with the cause, if they cannot. `retired` nodes are left out, and are no host of their own.
Result<> check_can_save(const Config& config, const ClusterStatus& status, std::span<const NodeId> retired);

}  // namespace pluck

// Whether the storage nodes' disks and hosts are what two copies need.
#pragma once

#include "check/finding.h"
#include "client/status.h"
#include "launch/host.h"

namespace pluck {

/// Looks for disks of this host that are not mounted, or that two of its storage nodes share.
Findings check_disks(const Host& host);
/// Says which one host, or node, saving cannot do without.
Finding check_spare_storage(const Config& config);
/// Says whether a running cluster could lose any one storage node now, and keep all that is saved.
Finding check_stored_copies(const ClusterStatus& status);

}  // namespace pluck

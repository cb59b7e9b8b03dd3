// Whether the storage nodes' disks and hosts are what two copies need.
#pragma once

#include "check/finding.h"
#include "client/status.h"
#include "launch/host.h"

namespace pluck {

/// Looks for disks of this host that are not mounted, or that two of its storage nodes share.
Findings check_disks(const Host& host);
/// Says which one host, or node, saving cannot do without. `host` is this one, or null on a client.
Finding check_spare_storage(const Config& config, const Host* host);
/// Says whether a running cluster could lose any one storage node now, and keep all that is saved.
Finding check_stored_copies(const Config& config, const ClusterStatus& status);
/// Writes and syncs a block as a storage node does, in a file that has no name, in the folder or else in the
/// nearest one above it. Lack of room is no fault here.
Result<> check_takes_blobs(const std::filesystem::path& folder);

}  // namespace pluck

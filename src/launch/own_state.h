// A cluster's state has one writer: one user, one configuration, and for each storage folder one process.
// Files that a second user has made are closed to the first, to whom their records then seem lost.
#pragma once

#include "launch/host.h"

namespace pluck {

/// Fails if another user has made the cluster's folders, or those of the nodes.
Result<> check_owner(const Config& config, std::span<const Node* const> nodes = {});

/// Comes before a command writes or ends anything. It fails as check_owner() does, or if another cluster is
/// up in the folder. From then on, what this process and its children make is closed to others' writes.
Result<> take_charge(const Config& config, const std::filesystem::path& file,
                     std::span<const Node* const> nodes = {});

/// Fails if another cluster's node of the same name runs in the node's folder. It holds until this process
/// ends, and does not keep the disk from being unmounted.
Result<> claim_storage_folder(const Node& node);

}  // namespace pluck

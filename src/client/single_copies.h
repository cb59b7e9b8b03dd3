// What the storage nodes' reports say of the copies that are still to be made.
#pragma once

#include "client/status.h"

namespace pluck {

/// Nothing if it cannot be known. It needs only the status's `reports` and `retired`.
std::optional<uint64_t> count_single_copies(const Config& config, const ClusterStatus& status);

/// ClusterStatus::single_copy_blobs without those of open dumps, which are no sign of a fault.
uint64_t count_unplanned_single_copies(const Config& config, const ClusterStatus& status);

/// How many copies are of blobs that lie in one rack, as far as the nodes that answer know. Nothing if one of
/// them cannot tell yet.
std::optional<uint64_t> count_single_rack_blobs(const Config& config, const ClusterStatus& status);

/// The retired nodes that have passed all their data on, and that `state` does not call drained yet.
///
/// Only a retired node knows of the blobs whose other copy is retired or lost too, so it must say so itself.
std::vector<StorageId> newly_drained(const Config& config, const ClusterStatus& status,
                                     const LogState& state);

/// By the log, as far as the status knows it.
bool is_drained(const ClusterStatus& status, const Node& node);
/// Whether a retired node is at work that the log does not call drained yet.
bool is_any_draining(const Config& config, const ClusterStatus& status, const LogState& state);
/// Those that are not at work.
std::vector<const Node*> absent_draining_nodes(const Config& config, const ClusterStatus& status);

}  // namespace pluck

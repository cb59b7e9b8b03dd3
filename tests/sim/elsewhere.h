// Folders and orders that must mean nothing to a trial's cluster: those of another cluster, or of another
// history of its own.
#pragma once

#include <vector>

#include "format/storage_messages.h"
#include "support/sim_disk.h"

namespace pluck::sim {

using Folders = std::vector<SimDisk::Files>;  ///< By storage node.

struct Elsewhere {
  Folders folders;
  StorageOrders orders;  ///< Its last.
};

/// Runs a cluster of its own from the backup, or from empty folders. It goes through several leaders, takes
/// two runs, and releases every run but the last.
Elsewhere run_elsewhere(const Config& config, uint64_t seed, const Folders& backup = {});

bool have_same_bytes(const SimDisk::Files& first, const SimDisk::Files& second);

}  // namespace pluck::sim

// Folders and orders that must mean nothing to a trial's cluster: those of another cluster, or of another
// history of its own.
#pragma once

#include <vector>

#include "format/storage_messages.h"
#include "sim/clients.h"
#include "sim/cluster.h"

namespace pluck::sim {

using Folders = std::vector<SimDisk::Files>;  ///< By storage node.

/// A cluster without a trial's checkers, which know only one history.
class BareCluster {
 public:
  /// Starts on the backup, or on empty folders.
  BareCluster(const Config& cluster_config, uint64_t seed, const Folders& backup = {},
              const std::shared_ptr<ArchiveFolders>& archive = nullptr);

  Head head();
  void command(Action action);
  void restart_leader();
  /// Stops the open run, and saves a record in the next.
  void take_run();
  /// Cuts the power of every host.
  Folders shut_down();

  const Config& config;
  SimLoop loop;
  Cluster cluster{loop, config};

 private:
  Sender sender_{cluster.network, config, "client", [](const Attempt& /*attempt*/) {}};
};

struct Elsewhere {
  Folders folders;
  StorageOrders orders;  ///< Its last.
};

/// Runs a cluster of its own from the backup, or from empty folders. It goes through several leaders, takes
/// two runs, and releases every run but the last.
Elsewhere run_elsewhere(const Config& config, uint64_t seed, const Folders& backup = {});

bool have_same_bytes(const SimDisk::Files& first, const SimDisk::Files& second);

}  // namespace pluck::sim

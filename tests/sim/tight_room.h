// The disks have less room than the clients ask for. Whatever is accepted must fit (S4).
#pragma once

#include "sim/trial.h"

namespace pluck::sim {

/// A second of one module has 0.6 MB, and a disk 16 MiB.
Config tight_config(uint32_t storage_nodes = 3);
/// With links that stall or lag.
Config random_tight_config(SimRandom& random);

/// Requires that every accepted trigger is saved and the run stops, although no room is freed. Then it
/// releases all runs, which leaves room for Trial::settle().
void require_all_to_fit(Trial& trial);

/// Fills the disks with long and overlapping windows. Meanwhile runs are rolled, exclusions change, leaders
/// and storage nodes fail, and a disk is emptied and refilled. The trial must not have begun.
void run_tight_room(Trial& trial);

}  // namespace pluck::sim

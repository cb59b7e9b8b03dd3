#pragma once

#include "sim/trial.h"

namespace pluck::sim {

Config random_folded_config(SimRandom& random);

/// A host with rings, a builder and a storage node falls silent under any traffic, mostly for long enough
/// that triggers get interim records. Meanwhile leaders fail, runs are rolled, and whole roles stall for
/// longer than the rings last. The trial must not have begun.
void run_dead_host(Trial& trial);

}  // namespace pluck::sim

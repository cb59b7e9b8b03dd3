#pragma once

#include "sim/trial.h"

namespace pluck::sim {

/// One or two hosts limp under load, each in a way, at a strength and for a time of its own, and a node may
/// fail beside them.
void run_limping(Trial& trial);

}  // namespace pluck::sim

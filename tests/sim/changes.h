// `pluck apply` and `pluck restart`, with supervisors that follow the leader late and each by itself. So the
// processes run with any mixture of the configurations that were ever applied (C3, C4).
#pragma once

#include "sim/trial.h"

namespace pluck::sim {

/// Its settings are the strictest of all that will be applied, since the checkers excuse refusals by them.
Config changing_config(Config config, SimRandom& random);

/// Applies and restarts among other faults. Afterwards the last settings must be in use.
void run_changes_in_havoc(Trial& trial);
/// With no other fault, nothing may be refused, lack a sample or wait for over a second.
void run_calm_changes(Trial& trial);

}  // namespace pluck::sim

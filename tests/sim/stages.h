// A detector that arrives in stages, on hosts that are spare until then (C7, C8).
#pragma once

#include "sim/trial.h"

namespace pluck::sim {

/// As folded_config(), with the even modules installed. The hosts of the odd ones are spare.
Config staged_config();

/// The same configuration with these modules installed, such as "0,2".
Config with_installed(Config config, std::string_view modules);
/// What `pluck apply` sends.
Reconfigure applying(const Config& in_force, const Config& next);

/// Installs modules, and takes spares into service and out again, among other faults and with old files
/// about.
void run_stages(Trial& trial);

}  // namespace pluck::sim

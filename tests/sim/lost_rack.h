#pragma once

#include "sim/trial.h"

namespace pluck::sim {

/// The rack's nodes then reach each other, and nothing else.
void cut_uplink(Trial& trial, const std::string& rack, Duration length);

/// Two to four racks of hosts with a readout node, a builder and a storage node each. The trigger nodes lie
/// in three racks, and may have storage nodes beside them.
Config random_racked_config(SimRandom& random);

/// Storage nodes are slow or fail one at a time, so that copies are hedged and mended. Then a rack loses its
/// power or its uplink, often the leader's, and sometimes for long enough that repair replaces its copies.
/// Meanwhile every record must be saved, and must read. The trial must not have begun.
void run_lost_rack(Trial& trial);

}  // namespace pluck::sim

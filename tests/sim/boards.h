// Boards that send link packets to a link node's intake, with every fault that should cost no sample: packets
// are swapped and doubled, damaged and wrongly stamped copies come too, and a second board sends other values
// as the same link.
//
// They keep their own time, whatever their host's clock does. A `clock_jump` among the configuration's faults
// steps a board's timestamps but not its values, so a record that keeps such a sample is wrong.
#pragma once

#include <memory>

#include "net/world.h"
#include "ring/current_rings.h"
#include "support/sim_loop.h"

namespace pluck::sim {

/// Takes the place of a link process whose source is UDP.
std::unique_ptr<Machine> make_boards(World& world, const Config& config, const Node& node, Memory rings,
                                     const CurrentHolds& holds, SimRandom& random);

}  // namespace pluck::sim

// Clusters small enough to simulate by the thousand: a link makes tens of kilobytes a second, not 200 MB.
#pragma once

#include "core/config.h"
#include "support/sim_loop.h"

namespace pluck::sim {

struct Shape {
  uint32_t readouts = 2;
  uint32_t builders = 2;
  uint32_t storage = 3;
};

/// Four modules of two links, and a buffer of 2 s.
Config small_config(Shape shape = {});

/// 150 modules of three slow links, on six readout nodes.
Config whole_detector_config(LinkLayout layout);

/// Six hosts, each with a readout node, a builder and a storage node. The even modules have a link on each of
/// the first three, and the odd ones on the others.
Config folded_config();

Config random_config(SimRandom& random);

}  // namespace pluck::sim

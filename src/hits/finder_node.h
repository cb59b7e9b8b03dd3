// A finder searches the rings of one readout node for hits. It only reads them, and nothing waits for it.
//
// The search runs on other threads, so the finder answers even while the host has no time for that.
#pragma once

#include <functional>
#include <memory>

#include "net/world.h"
#include "ring/current_rings.h"

namespace pluck {

struct FinderInputs {
  /// Its memory is empty while there are none.
  std::function<CurrentRings::Lease()> rings;
  std::function<RangeSet<LinkId>()> excluded = [] { return RangeSet<LinkId>(); };
  /// Called on each thread before it searches.
  std::function<void()> before_search = [] {};
};

/// `slices` has the size of the node's SliceLayout, and outlives the process.
std::unique_ptr<Machine> make_finder(World& world, const Config& config, const Node& node, Memory slices,
                                     FinderInputs inputs);

}  // namespace pluck

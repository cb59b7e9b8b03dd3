#pragma once

#include <atomic>
#include <memory>

#include "builder/local_rings.h"
#include "net/world.h"

namespace pluck {

/// Shared by all builders' processes.
struct BuildingCounts {
  std::atomic<uint64_t> bytes = 0;  ///< Of samples in finished packs, before compression.
  std::atomic<uint64_t> faulty_packs = 0;
  std::atomic<size_t> started_builders = 0;
};

struct BuildingLoad {
  Duration window{};
  Duration spacing{};  ///< From the start of one window to that of the next, on each module.
};

/// Fetches, checks and packs samples with a builder's own code, and then drops the pack.
///
/// It stands in for the leader too. Time is cut into jobs of about the leader's size, each with a few windows
/// on every module, and the builders take those in turn, so no sample is fetched twice.
std::unique_ptr<Machine> make_dropping_builder(World& world, const Config& config, const Node& self,
                                               BuildingLoad load, BuildingCounts& counts,
                                               FindRings find_rings);

}  // namespace pluck

#include "blob/assured_room.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "support/sim_loop.h"

namespace pluck {
namespace {

/// The worst of writers: it spends the smallest nodes first. False if the pack has no two places.
bool place_on_smallest(std::vector<NodeRoom>& nodes, uint64_t bytes) {
  std::ranges::sort(nodes, {}, &NodeRoom::bytes);
  const auto first = std::ranges::find_if(nodes, [&](NodeRoom node) { return node.bytes >= bytes; });
  const auto second =
      std::find_if(first, nodes.end(), [&](NodeRoom node) { return node.domain != first->domain; });
  if (second == nodes.end()) {
    return false;
  }
  first->bytes -= bytes;
  second->bytes -= bytes;
  return true;
}

TEST(AssuredRoom, IsThereEvenIfTheSmallestNodesAreFilledFirst) {
  SimRandom random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<NodeRoom> nodes(random.between(1, 9));
    for (NodeRoom& node : nodes) {
      node = {static_cast<uint32_t>(random.below(6)), random.below(uint64_t{1} << random.between(20, 28))};
    }
    for (uint64_t left = assured_room(nodes); left > 0;) {
      const uint64_t pack = std::min(left, 1 + random.below(4U << 20));
      ASSERT_TRUE(place_on_smallest(nodes, pack)) << "trial " << trial;
      left -= pack;
    }
  }
}

}  // namespace
}  // namespace pluck

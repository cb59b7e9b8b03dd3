#include "trigger/sequencer/admission/unsaved_bound.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr uint64_t gib = uint64_t{1} << 30;

TEST(UnsavedBound, FollowsTheMemoryThatEachNodeOfAHostCanHave) {
  Config config{.nodes = sim_nodes({{Role::trigger, 3}})};
  EXPECT_EQ(most_unsaved(config, config.nodes[0], 0), 1 << 20);
  EXPECT_EQ(most_unsaved(config, config.nodes[0], 24 * gib), 3 << 20);
  EXPECT_EQ(most_unsaved(config, config.nodes[0], UINT64_MAX), 16 << 20);
  config.nodes[1].host = config.nodes[2].host = config.nodes[0].host;
  EXPECT_EQ(most_unsaved(config, config.nodes[0], 48 * gib), 2 << 20);
}

TEST(UnsavedBound, OfANodesWindowsIsItsKeepsOnlyIfItsHoldsHaveMoreFrames) {
  Config config{.detector = {600, 1, 1, 40us}, .hold = 10s, .nodes = sim_nodes({{Role::readout, 3}})};
  EXPECT_EQ(most_windows_on_a_node(config, 3 << 20), 8 << 20);
  EXPECT_EQ(most_windows_on_a_node(config, 1 << 10), max_claimed_windows);
  config.hold = 30s;
  EXPECT_EQ(most_windows_on_a_node(config, 3 << 20), max_claimed_windows);
}

}  // namespace
}  // namespace pluck

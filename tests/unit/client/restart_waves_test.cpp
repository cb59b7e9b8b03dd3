#include "client/restart_waves.h"

#include <gmock/gmock.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

using testing::ElementsAre;

/// 40 of each data role, all ready and stale. The storage nodes are in racks of eight.
class RestartWaves : public testing::Test {
 protected:
  RestartWaves() {
    using enum Role;
    config_.nodes = sim_nodes({{readout, 40}, {trigger, 3}, {etcd, 3}, {builder, 40}, {storage, 40}});
    for (Node& node : config_.nodes) {
      node.rack = fmt::format("r{}", node.index / 8);
    }
    status_.reports.assign(config_.nodes.size(),
                           Report{.ready = true, .metrics = {{"single_rack_blobs", 0}}});
    status_.leader = named("trigger-0").id;
    status_.trigger = TriggerStatus{.leading = true, .state = LogState{}};
    status_.single_copy_blobs = 0;
  }

  Node& named(std::string_view name) { return config_.nodes[config_.find_node(name).value().value]; }

  std::vector<uint32_t> wave_with(std::string_view first, size_t proven, std::string_view behind = "") {
    std::vector<StaleNode> stale;
    for (const Node& node : config_.nodes) {
      stale.push_back({&node, node.name == behind});
    }
    std::vector<uint32_t> indexes;
    for (const Node* node : wave_of(config_, status_, stale, named(first), proven)) {
      EXPECT_EQ(node->role, named(first).role);
      indexes.push_back(node->index);
    }
    return indexes;
  }

  Config config_;
  ClusterStatus status_;
};

TEST_F(RestartWaves, GrowFromOneNodeToAnEighthOfTheRole) {
  EXPECT_THAT(wave_with("readout-0", 0), ElementsAre(0));
  EXPECT_THAT(wave_with("readout-0", 1), ElementsAre(0, 1));
  EXPECT_THAT(wave_with("builder-0", 30), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(wave_with("builder-0", 2, "builder-1"), ElementsAre(0, 2, 3));
  EXPECT_THAT(wave_with("etcd-0", 2), ElementsAre(0));
  EXPECT_THAT(wave_with("trigger-1", 2), ElementsAre(1));
}

TEST_F(RestartWaves, TakeStorageNodesOfOneRackAndLeaveHalfOfIt) {
  EXPECT_THAT(wave_with("storage-9", 30), ElementsAre(9, 8, 10, 11));
  named("storage-8").host = named("trigger-2").host;
  EXPECT_THAT(wave_with("storage-9", 30), ElementsAre(9, 10, 11, 12));
  EXPECT_THAT(wave_with("storage-8", 30), ElementsAre(8));
}

TEST_F(RestartWaves, TakeOneStorageNodeWhileTwoCopiesMayShareARack) {
  status_.reports[named("storage-30").id.value]->metrics = {{"single_rack_blobs", 1}};
  EXPECT_THAT(wave_with("storage-9", 30), ElementsAre(9));
  status_.reports[named("storage-30").id.value]->metrics = {{"single_rack_blobs", 0}};
  for (Node& node : config_.nodes) {
    node.rack = "r0";
  }
  EXPECT_THAT(wave_with("storage-9", 30), ElementsAre(9));
}

}  // namespace
}  // namespace pluck

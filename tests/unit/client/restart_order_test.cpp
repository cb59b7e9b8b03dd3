#include "client/restart_order.h"

#include <gmock/gmock.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Every node has a host of its own, is ready and is stale. trigger-0 leads.
class RestartOrderTest : public testing::Test {
 protected:
  RestartOrderTest() {
    using enum Role;
    config_.nodes = sim_nodes(
        {{readout, 1}, {trigger, 3}, {etcd, 3}, {builder, 2}, {storage, 2}, {monitor, 1}, {finder, 1}});
    status_.reports.assign(config_.nodes.size(), Report{.ready = true});
    status_.leader = id("trigger-0");
    status_.trigger = TriggerStatus{.leading = true, .state = LogState{}};
    status_.single_copy_blobs = 0;
  }

  NodeId id(std::string_view name) const { return config_.find_node(name).value(); }
  std::optional<Report>& report(std::string_view name) { return status_.reports[id(name).value]; }

  RestartStep step_for(std::initializer_list<std::string_view> names) const {
    std::vector<StaleNode> stale;
    for (const std::string_view name : names) {
      stale.push_back({&config_.node(id(name))});
    }
    return next_restart_step(config_, status_, stale);
  }

  /// The node that may go, or else the hindrance.
  std::string next_of(std::initializer_list<std::string_view> names) const {
    const RestartStep step = step_for(names);
    return step.node != nullptr ? step.node->name : step.hindrance;
  }

  Config config_;
  ClusterStatus status_;
};

TEST_F(RestartOrderTest, TheLeaderHandsOverToAFreshStandbyBeforeItGoes) {
  std::vector<StaleNode> stale;
  for (const Node& node : config_.nodes) {
    stale.push_back({&node});
  }
  std::vector<std::string> steps;
  while (!stale.empty() && steps.size() < 20) {
    const RestartStep step = next_restart_step(config_, status_, stale);
    ASSERT_NE(step.node, nullptr) << step.hindrance;
    if (step.successor != nullptr) {
      status_.leader = step.successor->id;
      steps.push_back("to " + step.successor->name);
    } else {
      std::erase_if(stale, [&](const StaleNode& one) { return one.node == step.node; });
      steps.push_back(step.node->name);
    }
  }
  EXPECT_THAT(steps, ElementsAre("monitor-0", "etcd-0", "etcd-1", "etcd-2", "trigger-1", "trigger-2",
                                 "to trigger-1", "trigger-0", "builder-0", "builder-1", "storage-0",
                                 "storage-1", "readout-0", "finder-0"));
}

TEST_F(RestartOrderTest, AnEtcdOrTriggerNodeGoesOnlyWhileTheOtherTwoAreReady) {
  report("etcd-2")->ready = false;
  report("trigger-2").reset();
  EXPECT_THAT(next_of({"etcd-0"}), HasSubstr("etcd-2 is not ready"));
  EXPECT_THAT(next_of({"trigger-1"}), HasSubstr("trigger-2 is not ready"));
  EXPECT_THAT(next_of({"trigger-0"}), HasSubstr("trigger-2 is not ready"));
  EXPECT_EQ(next_of({"etcd-0", "etcd-2"}), "etcd-2");
  EXPECT_EQ(next_of({"etcd-0", "trigger-1", "builder-1"}), "builder-1");
}

TEST_F(RestartOrderTest, AStorageNodeGoesOnlyWhileNoCopyIsKnownToBeSingle) {
  for (const std::optional<uint64_t> count : {std::optional<uint64_t>(), {1}}) {
    status_.single_copy_blobs = count;
    EXPECT_THAT(next_of({"storage-0"}), HasSubstr("single copies"));
    EXPECT_EQ(next_of({"storage-0", "readout-0"}), "readout-0");
  }
}

TEST_F(RestartOrderTest, NoStorageNodeGoesWhileAnothersHostIsOff) {
  report("storage-1").reset();
  EXPECT_THAT(next_of({"storage-0"}), HasSubstr("storage-1 is out"));
  status_.retired.push_back(id("storage-1"));
  EXPECT_EQ(next_of({"storage-0"}), "storage-0");
}

TEST_F(RestartOrderTest, NothingGoesWithoutALeaderOrInADump) {
  status_.trigger->state->dumps.open.emplace_back();
  EXPECT_TRUE(step_for({"readout-0"}).awaits_dump);
  EXPECT_THAT(next_of({"readout-0"}), HasSubstr("a dump"));
  status_.leader.reset();
  EXPECT_FALSE(step_for({"readout-0"}).awaits_dump);
  EXPECT_THAT(next_of({"readout-0"}), HasSubstr("no leader"));
}

TEST_F(RestartOrderTest, ANodeThatHasFailedHoldsItsRoleBackAndAHostThatIsOffDoesNot) {
  report("builder-0").reset();
  EXPECT_EQ(next_of({"builder-1"}), "builder-1");
  config_.nodes[id("builder-0").value].host = config_.node(id("readout-0")).host;
  EXPECT_THAT(next_of({"builder-1"}), HasSubstr("builder-0 does not answer"));
  EXPECT_EQ(next_of({"builder-1", "readout-0"}), "readout-0");
}

TEST_F(RestartOrderTest, ANodeWaitsForItsHostToHearAndTheLeaderForSuchAStandby) {
  const std::array stale{StaleNode{&config_.node(id("trigger-0"))},
                         StaleNode{&config_.node(id("trigger-1")), true}};
  const RestartStep step = next_restart_step(config_, status_, stale);
  EXPECT_EQ(step.node, nullptr);
  EXPECT_THAT(step.hindrance, HasSubstr("has not taken up the configuration"));
}

}  // namespace
}  // namespace pluck

#include "etcd/etcd_node.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "fake_etcd.h"
#include "support/sim_config.h"

namespace pluck {
namespace {

/// Three etcd nodes, and an operator who keeps asking them for reports.
class Trio : Machine {
 public:
  explicit Trio(uint64_t seed = 1) : loop(seed) {
    spdlog::set_level(spdlog::level::off);
    for (const Node& node : config.nodes) {
      start(node.index);
      operator_.dial(node.id);
    }
    operator_.run(*this);
  }
  ~Trio() override { spdlog::set_level(spdlog::level::info); }

  SimWorld& world(uint32_t index) const { return network.world(NodeId{index}); }
  void start(uint32_t index) {
    SimWorld& started = network.start(NodeId{index});
    machines_[index].reset();
    FakeEtcdControl& control = controls_[index].emplace(etcd, started);
    machines_[index] = make_etcd_node(started, control, control, config, config.nodes[index]);
    started.run(*machines_[index]);
  }
  void crash(uint32_t index) {
    world(index).crash();
    etcd.stop(index);
  }
  void restart(uint32_t index) {
    crash(index);
    start(index);
  }
  void retire(uint32_t index) {
    for (const Node& node : config.nodes) {
      operator_.send(peer_of(node), RetireEtcd{index});
    }
  }
  bool ready(int count = 3, Duration limit = 5s) {
    loop.run_for(500ms);
    return loop.run_until([&] { return std::ranges::count(ready_, true) == count; }, limit);
  }

  Config config{.nodes = sim_nodes({{Role::etcd, FakeEtcd::nodes}})};
  SimLoop loop;
  SimNetwork network{loop, config};
  FakeEtcd etcd{loop, network};
  std::vector<std::string> last_alarms;

 private:
  void on_close(Peer peer) override { ready_.at(peer.value) = false; }
  bool on_message(Peer peer, const Message& message) override {
    dispatch<Report>(message, [&](const Report& report) {
      ready_.at(peer.value) = report.ready;
      last_alarms = report.alarms;
    });
    return true;
  }
  Instant step() override {
    if (operator_.now() >= ask_at_) {
      ask_at_ = operator_.now() + 100ms;
      for (const Node& node : config.nodes) {
        operator_.send(peer_of(node), AskReport{});
      }
    }
    return ask_at_;
  }

  SimWorld& operator_ = network.start(network.add_client());
  std::array<std::optional<FakeEtcdControl>, FakeEtcd::nodes> controls_;
  std::array<std::unique_ptr<Machine>, FakeEtcd::nodes> machines_;
  std::array<bool, FakeEtcd::nodes> ready_{};
  Instant ask_at_;
};

TEST(EtcdNode, RestartsOneAtATimeKeepTheCluster) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Trio trio(seed);
    for (int round = 0; round < 6; ++round) {
      ASSERT_TRUE(trio.ready()) << seed;
      const uint32_t victim = trio.loop.random().below(3);
      trio.restart(victim);
      trio.loop.run_for(trio.loop.random().spread(1ms, 500ms));
      trio.restart(victim);
    }
    EXPECT_TRUE(trio.ready()) << seed;
    EXPECT_EQ(trio.etcd.clusters(), 1) << seed;
  }
}

TEST(EtcdNode, ALackOfRoomIsAnAlarmWhileTheMemberStillServes) {
  Trio trio;
  trio.etcd.lack_of_room = "no room";
  ASSERT_TRUE(trio.ready());
  EXPECT_EQ(trio.last_alarms, std::vector<std::string>{"no room"});
  trio.etcd.lack_of_room.reset();
  ASSERT_TRUE(trio.ready());
  EXPECT_TRUE(trio.last_alarms.empty());
}

TEST(EtcdNode, AMemberThatHasGrownIsReplacedOnlyWhileBothOthersServe) {
  Trio trio;
  ASSERT_TRUE(trio.ready());
  trio.etcd.memory = {60U << 20, 0, 0};
  trio.loop.run_for(700s);
  EXPECT_GT(trio.etcd.memory[0], 0);

  trio.crash(1);
  trio.loop.run_for(2s);
  trio.etcd.memory[0] = 200U << 20;
  trio.loop.run_for(20s);
  EXPECT_GT(trio.etcd.memory[0], 0);

  trio.start(1);
  EXPECT_TRUE(trio.loop.run_until([&] { return trio.etcd.memory[0] == 0; }, 70s));
  EXPECT_TRUE(trio.ready());
  EXPECT_EQ(trio.etcd.clusters(), 1);
}

TEST(EtcdNode, MembersThatAreAllLargeStayAndThoseThatAllGrowGoOneAtATime) {
  Trio trio;
  ASSERT_TRUE(trio.ready());
  trio.etcd.memory.fill(200U << 20);
  trio.loop.run_for(700s);
  EXPECT_EQ(std::ranges::count(trio.etcd.memory, 0), 0);

  trio.etcd.memory.fill(400U << 20);
  trio.loop.run_for(70s);
  EXPECT_EQ(std::ranges::count(trio.etcd.memory, 0), 3);
  EXPECT_TRUE(trio.ready());
  EXPECT_EQ(trio.etcd.clusters(), 1);
}

TEST(EtcdNode, ANodeThatIsCutOffIsWaitedFor) {
  Trio trio;
  ASSERT_TRUE(trio.ready());
  trio.network.isolate(NodeId{0});
  trio.restart(1);
  trio.loop.run_for(5min);
  EXPECT_FALSE(trio.etcd.can_commit(2));
  trio.network.heal();
  EXPECT_TRUE(trio.ready());
  EXPECT_EQ(trio.etcd.clusters(), 1);
}

TEST(EtcdNode, AMemberThatStaysFrozenIsReplaced) {
  Trio trio;
  ASSERT_TRUE(trio.ready());
  trio.etcd.frozen[1] = true;
  trio.loop.run_for(30s);
  EXPECT_TRUE(trio.etcd.frozen[1]);
  EXPECT_TRUE(trio.ready(3, 40s));
  EXPECT_EQ(trio.etcd.clusters(), 1);
}

TEST(EtcdNode, ANewClusterWaitsForAllThreeUnlessOneIsRetired) {
  for (uint32_t gone = 0; gone < 3; ++gone) {
    Trio trio;
    ASSERT_TRUE(trio.ready());
    trio.crash(gone);
    trio.restart((gone + 1) % 3);
    EXPECT_FALSE(trio.ready(2, 5min));
    trio.retire(gone);
    EXPECT_TRUE(trio.ready(2));
    trio.start(gone);
    EXPECT_TRUE(trio.ready());
    EXPECT_EQ(trio.etcd.clusters(), 2);
    EXPECT_EQ(std::ranges::count(trio.etcd.retired, gone), 0) << "the word ends when the node is back";
  }
}

TEST(EtcdNode, ANodeThatCanBeHeardIsNotRetired) {
  Trio trio;
  ASSERT_TRUE(trio.ready());
  trio.retire(1);
  trio.retire(7);
  EXPECT_TRUE(trio.ready());
  EXPECT_EQ(trio.etcd.retired, decltype(trio.etcd.retired){});
}

void inject_fault(Trio& trio) {
  SimRandom& random = trio.loop.random();
  const uint32_t victim = random.below(3);
  SimWorld& world = trio.world(victim);
  switch (random.below(8)) {
    case 0:
      return world.alive() ? trio.crash(victim) : trio.start(victim);
    case 1:
      return world.paused() ? world.resume() : world.pause();
    case 2:
      trio.etcd.frozen[victim] = !trio.etcd.frozen[victim];
      return;
    case 3:
      return trio.network.cut(NodeId{victim}, NodeId{(victim + 1) % 3});
    case 4:
      return trio.network.heal();
    case 5:
      return trio.retire(victim);
    default:
      return world.alive() ? trio.restart(victim) : trio.start(victim);
  }
}

TEST(EtcdNode, IsSafeUnderAnyFaultsAndRecoversWhenTheyEnd) {
  size_t clusters = 0;
  for (uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trio trio(seed);
    trio.etcd.timeouts = 0.3;
    trio.network.conditions.loss = 0.05;
    for (int fault = 0; fault < 60; ++fault) {
      trio.loop.run_for(trio.loop.random().spread(5ms, 4s));
      inject_fault(trio);
    }
    trio.network.heal();
    trio.etcd.frozen = {};
    trio.etcd.timeouts = 0;
    for (uint32_t index = 0; index < 3; ++index) {
      trio.world(index).alive() ? trio.world(index).resume() : trio.start(index);
    }
    EXPECT_TRUE(trio.ready(3, 30s));
    clusters += trio.etcd.clusters();
  }
  EXPECT_GT(clusters, 600) << "the faults should often cost a cluster";
}

}  // namespace
}  // namespace pluck

// A leader with two shards on threads. The first has modules 0 and 1 on readout node 0.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class Sharded : public Scenario {
 protected:
  Trial& begin_with_threads(Config config = small_config()) {
    Trial& trial = begin(std::move(config));
    trial.cluster.shard_threads = 2;
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      trial.faults.crash(node, 50ms);
    }
    trial.run_for(3s);
    return trial;
  }
  /// Freezes its thread, and gives it more work than may be on its way.
  SimWorld& put_second_shard_behind(Trial& trial);
};

/// The leader's thread that talks to the readout node.
SimWorld* thread_for(Trial& trial, uint32_t readout) {
  for (const auto& [world, peer] : trial.cluster.world(trial.leader()).open_peers()) {
    if (peer == peer_of(trial.node(Role::readout, readout))) {
      return world;
    }
  }
  return nullptr;
}

TEST_P(Sharded, ALeaderWithAHungShardIsReplaced) {
  Trial& trial = begin_with_threads();
  SimWorld* const hung = thread_for(trial, 1);
  ASSERT_NE(hung, thread_for(trial, 0));
  hung->pause();
  EXPECT_EQ(answered(trial.submit(decision()), 3s).complete, true);
  hung->resume();
}

TEST_P(Sharded, ALeaderWithAHungPorterIsReplaced) {
  Trial& trial = begin_with_threads();
  answered(trial.submit(decision()), 3s);
  const NodeId leader = trial.leader().id;
  SimWorld& sequencer = trial.cluster.world(trial.leader());
  SimWorld* hung = nullptr;
  for (const auto& [world, peer] : sequencer.open_peers()) {
    hung = peer >= first_accepted_peer && world != &sequencer ? world : hung;
  }
  ASSERT_NE(hung, nullptr);
  hung->pause();
  EXPECT_EQ(answered(trial.submit(decision()), 2s).complete, true);
  EXPECT_NE(trial.leader().id, leader);
  hung->resume();
}

TEST_P(Sharded, AcceptedWaitsOnlyForTheTriggersOwnShards) {
  Trial& trial = begin_with_threads();
  trial.faults.pause(trial.node(Role::readout, 1).id, 900ms);
  const Attempt& on_both = trial.submit(decision(AllModules{}, 1s));
  const Attempt& on_first = trial.submit(decision(module(0), 1s));
  trial.run_for(400ms);
  EXPECT_TRUE(on_first.trigger.has_value());
  EXPECT_FALSE(on_both.trigger.has_value());
}

Config with_many_modules() {
  Config config = small_config();
  config.detector = {.modules = 256, .links_per_module = 1, .channels = 1, .sample_period = 1ms};
  config.selection.weights.assign(config.detector.modules, 1);
  return config;
}

SimWorld& Sharded::put_second_shard_behind(Trial& trial) {
  const uint32_t modules = trial.config.detector.modules;
  ListedModules of_second;
  for (ModuleId module{modules / 2}; module.value < modules; ++module) {
    of_second.modules.push_back(module);
  }
  answered(trial.submit(decision()));
  SimWorld& behind = *thread_for(trial, 1);
  behind.pause();
  for (int count = 0; count < 2500; ++count) {
    trial.submit(decision(of_second, 0s, 1ms));
  }
  return behind;
}

TEST_P(Sharded, AShardThatIsBehindHoldsUpOnlyItsOwnTriggers) {
  Trial& trial = begin_with_threads(with_many_modules());
  SimWorld& behind = put_second_shard_behind(trial);
  EXPECT_EQ(answered(trial.submit(decision(module(0))), 250ms).complete, true);
  behind.resume();
}

TEST_P(Sharded, AShardThatLagsForLongerThanTheWaitMakesOnlyItsModulesBusy) {
  Config config = with_many_modules();
  config.max_wait = 100ms;
  Trial& trial = begin_with_threads(config);
  SimWorld& behind = put_second_shard_behind(trial);
  trial.run_for(50ms);
  const Attempt& within_the_wait = trial.submit(decision(module(255)));
  trial.run_for(120ms);
  const Attempt& on_first = trial.submit(decision(module(0)));
  EXPECT_EQ(answered(trial.submit(decision(module(255))), 80ms).refusal, RefusalReason::busy);
  behind.resume();
  EXPECT_EQ(answered(on_first).complete, true);
  EXPECT_EQ(answered(within_the_wait).complete, true);
  trial.run_for(500ms);
  EXPECT_EQ(answered(trial.submit(decision(module(255)))).complete, true);
}

TEST_P(Sharded, AnInterimRecordHasThePiecesOfAllShards) {
  Config config = small_config();
  config.buffer = 6s;
  Trial& trial = begin_with_threads(config);
  trial.faults.pause(trial.node(Role::readout, 1).id, 4s);
  const Attempt& attempt = trial.submit(decision());
  trial.run_for(2s);
  trial.faults.power_off(trial.node(Role::readout, 0).host, 100ms);
  trial.faults.crash(trial.leader(), 1s);
  EXPECT_THAT(gaps_of(attempt), testing::IsEmpty());
}

/// The shard is not known to have a pack on the node, so it goes on sharing.
TEST_P(Sharded, ATriggerThatSharesAJobFromBeforeADoubtIsCheckedAgainstIt) {
  Trial& trial = begin_with_threads();
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.cut(builder.id, trial.leader().id, 400ms);
  }
  const DetectorTime end = trial.submit(decision(module(0))).decision.t;
  trial.run_for(100ms);
  for (StorageId node; node.value < 3; ++node) {
    if (node.value == GetParam() % 3) {
      trial.faults.lose_disk(node, Faults::DiskLoss::wiped, 10ms);
    } else {
      trial.faults.trouble_disk(node, Faults::DiskTrouble::hung_reads, 1s);  // So that repair has to wait.
    }
  }
  trial.run_for(280ms);
  const Attempt& second = answered(trial.submit(decision(module(0), end - trial.loop.clock())));
  ASSERT_EQ(second.complete, true);
  for (const PackRef& pack : trial.ledger.find(*second.trigger)->packs) {
    EXPECT_GE(trial.copies.hosts_with(pack.blob), 2);
  }
}

/// So many are unsaved that the sequencer only adds up their lengths, and the shards tell it little.
TEST_P(Sharded, LateShardsNeitherOverfillAHoldNorWasteIt) {
  Config config = small_config();
  config.hold = 500ms;
  config.max_wait = 1min;
  Trial& trial = begin_with_threads(config);
  trial.cluster.network.conditions.queue_delay = 100ms;
  knock_out_all(Role::builder, 2s);
  const auto submit = [&](int count, Duration apart) {
    std::vector<const Attempt*> attempts;
    while (std::ssize(attempts) < count) {
      attempts.push_back(&trial.submit(decision(AllModules{}, -std::ssize(attempts) * apart)));
    }
    return attempts;
  };
  const std::vector<const Attempt*> overlapping = submit(800, 0ms);
  const std::vector<const Attempt*> twice_the_hold = submit(100, 10ms);
  const auto is_refused = [&](const Attempt* attempt) { return answered(*attempt).refusal.has_value(); };
  EXPECT_EQ(std::ranges::count_if(overlapping, is_refused), 0);
  EXPECT_NEAR(std::ranges::count_if(twice_the_hold, is_refused), 51, 1);
  trial.cluster.network.conditions.queue_delay = 1ms;
}

/// Both the sum of a module's windows and the time that all modules' windows cover are more than the hold.
TEST_P(Sharded, OtherModulesWindowsTakeNoRoomInAHold) {
  Config config = small_config();
  config.hold = 500ms;
  config.max_wait = 1min;
  Trial& trial = begin_with_threads(config);
  knock_out_all(Role::builder, 1s);
  std::vector<const Attempt*> attempts;
  while (attempts.size() < 800) {
    attempts.push_back(&trial.submit(decision()));
  }
  for (uint32_t place = 0; place < 90; ++place) {
    attempts.push_back(&trial.submit(decision(module(place / 30), -10ms * place)));
  }
  for (const Attempt* attempt : attempts) {
    ASSERT_FALSE(answered(*attempt).refusal.has_value());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Sharded, testing::Range<uint64_t>(1, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace pluck::sim

// What one node cannot reach, others may.
#include "format/builder_messages.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

/// As when the leader and a builder share a server.
void cut_leader_and_a_builder_from(Trial& trial, const Node& readout) {
  for (const NodeId place : {trial.leader().id, trial.node(Role::builder, 0).id}) {
    trial.faults.cut(place, readout.id, 1h);
    trial.faults.cut(readout.id, place, 1h);
  }
}

TEST_P(Scenario, AReadoutNodeThatOnlyTheLeadersServerHasLostCostsNoSample) {
  Trial& trial = begin(small_config({.readouts = 2, .builders = 3}));
  const Epoch epoch = trial.office().epoch;
  const Attempt& before = accepted(trial.submit(decision(AllModules{}, 5s)));
  cut_leader_and_a_builder_from(trial, trial.node(Role::readout, 1));
  for (int sent = 0; sent < 60; ++sent) {
    EXPECT_EQ(answered(trial.submit(decision()), sent < 10 ? 2s : Duration{200ms}).complete, true);
    trial.run_for(200ms);
  }
  EXPECT_EQ(before.complete, true);
  EXPECT_EQ(trial.office().epoch, epoch);
}

TEST_P(Scenario, ABuilderThatHasLostAReadoutNodeGetsOnlyJobsThatItCanDo) {
  Trial& trial = begin(small_config({.readouts = 2, .builders = 3}));
  const NodeId builder = trial.node(Role::builder, 0).id;
  trial.faults.cut(builder, trial.node(Role::readout, 1).id, 1h);
  const auto jobs_for = [&](const Selector& selector) {
    const auto jobs = std::make_shared<int>();
    for (int sent = 0; sent < 9; ++sent) {
      trial.faults.ambush(Job::kind, [=](NodeId /*from*/, NodeId to) { *jobs += to == builder ? 1 : 0; });
      EXPECT_EQ(answered(trial.submit(decision(selector)), 2s).complete, true);
    }
    return *jobs;
  };
  EXPECT_GT(jobs_for(module(3)), 0);
  trial.run_for(200ms);
  EXPECT_EQ(jobs_for(module(3)), 0);
  EXPECT_GT(jobs_for(module(0)), 0);
}

TEST_P(Scenario, AReadoutNodeThatOnlyTheLeaderReachesKeepsItsSamplesAndCostsNoJobs) {
  Trial& trial = begin(small_config({.readouts = 2}));
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.cut(builder.id, trial.node(Role::readout, 1).id, 1h);
  }
  const Attempt& waiting = accepted(trial.submit(decision()));
  trial.run_for(15s);
  EXPECT_EQ(answered(trial.submit(decision(module(0))), 200ms).complete, true);
  const auto jobs = std::make_shared<int>();
  trial.faults.ambush(Job::kind, [=](NodeId /*from*/, NodeId /*to*/) { ++*jobs; });
  trial.run_for(5s);
  EXPECT_EQ(*jobs, 0);
  EXPECT_TRUE(waiting.is_open());
  trial.faults.heal();
  EXPECT_EQ(answered(waiting, 5s).complete, true);
}

TEST_P(Scenario, ClaimsGetRoundACutBetweenTheLeaderAndAReadoutNode) {
  Config config = small_config({.readouts = 2, .builders = 3});
  config.buffer = 500ms;
  Trial& trial = begin(config);
  cut_leader_and_a_builder_from(trial, trial.node(Role::readout, 1));
  const Attempt& longer_than_the_ring = accepted(trial.submit(decision(AllModules{}, 3s, 1900ms)));
  EXPECT_TRUE(longer_than_the_ring.is_open());
  EXPECT_EQ(answered(longer_than_the_ring, 5s).complete, true);
}

TEST_P(Scenario, ANewLeaderDoesNotWaitAgainForAReadoutNodeThatIsOut) {
  Config config = small_config({.readouts = 2});
  config.buffer = 6s;
  Trial& trial = begin(config);
  trial.faults.knock_out(trial.node(Role::readout, 1), 1h);
  trial.run_for(12s);
  trial.faults.crash(trial.leader(), 1h);
  EXPECT_EQ(answered(trial.submit(decision()), 2s).complete, false);
}

TEST_P(Scenario, ANewLeaderStillWaitsForAReadoutNodeThatHasJustFailed) {
  Config config = small_config({.readouts = 2});
  config.buffer = 6s;
  Trial& trial = begin(config);
  trial.faults.cut(trial.node(Role::builder, 0).id, trial.node(Role::readout, 1).id, 1h);
  // So that the builder notices.
  for (int sent = 0; sent < 4; ++sent) {
    EXPECT_EQ(answered(trial.submit(decision()), 2s).complete, true);
  }
  trial.run_for(12s);
  trial.faults.crash(trial.node(Role::readout, 1), 3s);
  trial.faults.crash(trial.leader(), 1h);
  EXPECT_EQ(answered(trial.submit(decision()), 6s).complete, true);
}

/// It swaps again before a standby has read the pages that a claim needs.
TEST_P(Scenario, ABusyLeaderGivesWayIfItCannotReachEitherCopy) {
  Trial& trial = begin(small_config({.storage = 4}));
  trial.cluster.etcd.latency = 10ms;
  trial.cluster.network.conditions.delay = 3ms;
  const auto cut = [&](const Node& node, uint32_t first_storage) {
    for (const uint32_t storage : {first_storage, first_storage + 1}) {
      trial.faults.cut(node.id, trial.node(Role::storage, storage).id, 1h);
    }
  };
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    cut(builder, 2);
  }
  const Workload workload(trial, {.every = 1ms, .window = 1ms});
  trial.run_for(1500ms);
  cut(trial.leader(), 0);
  trial.run_for(1200ms);
  EXPECT_EQ(answered(trial.submit(decision()), 1s).complete, true);
}

TEST_P(Scenario, StripedModulesAreTrustedAgainAfterOneOfTheirNodesWasFrozen) {
  Config config = small_config({.readouts = 10});
  config.detector = {.modules = 10, .links_per_module = 10, .channels = 1, .sample_period = 1ms};
  config.selection.weights.assign(config.detector.modules, 1);
  config.layout = LinkLayout::striped;
  Trial& trial = begin(config);
  trial.faults.pause(trial.node(Role::readout, 3).id, 1500ms);
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
  trial.run_for(3s);
  for (int sent = 0; sent < 10; ++sent) {
    const Attempt& attempt = answered(trial.submit(decision(module(sent))));
    EXPECT_LT(attempt.heard_at - attempt.sent_at, 60ms);
  }
}

/// It gets the Keeps that went through the builders before the leader's own, and their answers get stuck.
TEST_P(Scenario, AReadoutNodeIsHeardAgainThoughTheBuildersStallAsItComesBack) {
  Trial& trial = begin();
  const NodeId readout = trial.node(Role::readout, 0).id;
  for (int job = 0; job < 4; ++job) {  // So that each builder has a connection to it.
    answered(trial.submit(decision(module(0))));
    trial.run_for(20ms);
  }
  trial.faults.cut(trial.leader().id, readout, 600ms);
  trial.faults.pause(readout, 500ms);
  trial.run_for(450ms);
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.pause(builder.id, 4s);
  }
  trial.run_for(500ms);
  const Attempt& attempt = trial.submit(decision(module(0)));
  EXPECT_TRUE(accepted(attempt).trigger.has_value());
  EXPECT_EQ(answered(attempt).complete, true);
}

}  // namespace
}  // namespace pluck::sim

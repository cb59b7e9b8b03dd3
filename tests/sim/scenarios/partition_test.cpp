// The leader is cut off from some hosts and still reaches the others.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

void cut_both_ways(Trial& trial, NodeId a, NodeId b) {
  trial.faults.cut(a, b, 1h);
  trial.faults.cut(b, a, 1h);
}

TEST_P(Scenario, AClientThatCannotReachTheLeaderGoesThroughAStandby) {
  Trial& trial = begin();
  const Epoch epoch = trial.office().epoch;
  cut_both_ways(trial, trial.senders[0].place(), trial.leader().id);
  EXPECT_EQ(answered(trial.submit(decision()), 1500ms).complete, true);
  EXPECT_EQ(answered(trial.submit(decision()), 200ms).complete, true);
  EXPECT_EQ(trial.office().epoch, epoch);
}

TEST_P(Scenario, ARelayEndsWithItsClient) {
  Trial& trial = begin();
  const auto connections = [&] { return trial.cluster.world(trial.leader()).open_peers().size(); };
  const size_t before = connections();
  trial.faults.cut(trial.senders[0].place(), trial.leader().id, 2s);
  trial.faults.cut(trial.leader().id, trial.senders[0].place(), 2s);
  EXPECT_EQ(answered(trial.submit(decision()), 1500ms).complete, true);
  trial.run_for(2s);
  trial.senders[0].restart();
  trial.run_for(20s);
  EXPECT_EQ(connections(), before);
}

TEST_P(Scenario, ANewClientGoesThroughTheOneStandbyThatReachesTheLeader) {
  Trial& trial = begin();
  const Node& leader = trial.leader();
  cut_both_ways(trial, trial.senders[0].place(), leader.id);
  cut_both_ways(trial, trial.node(Role::trigger, (leader.index + 1) % 3).id, leader.id);
  trial.senders[0].restart();
  EXPECT_EQ(answered(trial.submit(decision()), 1500ms).complete, true);
}

TEST_P(Scenario, ARelayedClientOutlivesEachTriggerNode) {
  Trial& trial = begin();
  const uint32_t first = trial.leader().index;
  cut_both_ways(trial, trial.senders[0].place(), trial.leader().id);
  answered(trial.submit(decision()));
  for (const uint32_t turn : {1, 2, 0}) {
    trial.faults.knock_out(trial.node(Role::trigger, (first + turn) % 3), 3s);
    EXPECT_EQ(answered(trial.submit(decision()), 2s).complete, true);
    trial.run_for(5s);
  }
}

TEST_P(Scenario, ALeaderThatLosesHalfOfTheHostsButNotBothStandbysKeepsNobodyWaitingLong) {
  Trial& trial = begin();
  for (uint32_t round = 0; round < 8; ++round) {
    const Node& leader = trial.leader();
    const Node& standby = trial.node(Role::trigger, (leader.index + 1 + round % 2) % 3);
    for (NodeId other; other.value < trial.cluster.network.size(); ++other) {
      if (other != leader.id && other != standby.id && trial.loop.random().chance(0.5)) {
        cut_both_ways(trial, leader.id, other);
      }
    }
    for (int sent = 0; sent < 20; ++sent) {
      EXPECT_EQ(answered(trial.submit(decision()), 2s).complete, true);
      trial.run_for(150ms);
    }
    trial.faults.heal();
    trial.run_for(3s);
  }
}

}  // namespace
}  // namespace pluck::sim

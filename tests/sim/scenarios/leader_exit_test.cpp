// The leader's process ends, or only seems to.
#include "sim/scenarios/scenario.h"
#include "trigger/model/lead_timers.h"

namespace pluck::sim {
namespace {

constexpr Traffic steady{.every = 2ms, .window = 1ms};

const Node& standby_of(const Trial& trial, const Node& leader, uint32_t places) {
  return trial.node(Role::trigger, (leader.index + places) % 3);
}

/// From then on the simulator has the leader's host refuse those two, and all else goes on.
void put_up_firewall(Trial& trial, const Node& leader, Duration length) {
  for (const uint32_t places : {1, 2}) {
    const Node& standby = standby_of(trial, leader, places);
    trial.faults.cut(standby.id, leader.id, length);
    for (const auto& [world, peer] : trial.cluster.world(standby).open_peers()) {
      if (peer < first_accepted_peer && dialled_node(peer) == leader.id) {
        world->close(peer);
      }
    }
  }
}

/// Whether the leader is replaced while it halts for much less than silence needs.
bool loses_the_lead_in_a_short_halt(Trial& trial, const Node& leader) {
  const Epoch before = trial.office().epoch;
  trial.faults.pause(leader.id, takeover_delay / 2);
  trial.run_for(takeover_delay);
  return trial.office().epoch != before;
}

TEST_P(Scenario, ALeaderWhoseProcessEndsIsReplacedAtOnce) {
  Trial& trial = begin();
  const Duration since = trial.loop.elapsed();
  {
    const Workload workload(trial, steady);
    trial.run_for(1s);
    trial.faults.crash(trial.leader(), 1h);
    trial.run_for(1s);
  }
  trial.await("all answers", [&] { return std::ranges::all_of(trial.senders, &Sender::idle); });
  Duration longest{};
  for (const Sender& sender : trial.senders) {
    for (const Attempt& attempt : sender.attempts()) {
      EXPECT_EQ(attempt.complete, true);
      longest = std::max(longest, attempt.sent_at >= since ? attempt.heard_at - attempt.sent_at : 0ns);
    }
  }
  RecordProperty("longest_wait_ms", std::to_string(longest / 1ms));
  EXPECT_LT(seconds(longest), 0.15);
}

TEST_P(Scenario, SoIsOneThatHadNothingToDo) {
  Trial& trial = begin();
  trial.faults.crash(trial.leader(), 1h);
  EXPECT_EQ(answered(trial.submit(decision()), 300ms).complete, true);
}

TEST_P(Scenario, ClosedConnectionsAloneDeposeNoSlowLeader) {
  Trial& trial = begin();
  const Workload workload(trial, steady);
  trial.run_for(500ms);
  const Node& leader = trial.leader();
  for (const auto& [world, peer] : trial.cluster.world(leader).open_peers()) {
    world->close(peer);
  }
  EXPECT_FALSE(loses_the_lead_in_a_short_halt(trial, leader));
}

TEST_P(Scenario, AFirewallDeposesNoLeaderThatGoesOnSwapping) {
  Trial& trial = begin();
  const Node& leader = trial.leader();
  const Epoch epoch = trial.office().epoch;
  put_up_firewall(trial, leader, 1s);
  trial.run_for(2s);
  EXPECT_EQ(trial.office().epoch, epoch);
}

TEST_P(Scenario, AFirewallsSignsCountOnlyOnceInAnEpoch) {
  Trial& trial = begin();
  const Workload workload(trial, steady);
  trial.run_for(500ms);
  const Node& leader = trial.leader();
  put_up_firewall(trial, leader, 1s);
  trial.run_for(100ms);
  EXPECT_FALSE(loses_the_lead_in_a_short_halt(trial, leader));
  trial.run_for(1s);
  put_up_firewall(trial, leader, 1s);
  EXPECT_FALSE(loses_the_lead_in_a_short_halt(trial, leader));
}

TEST_P(Scenario, ANodeThatAFirewallHasDeposedDoesNotStrikeBack) {
  Trial& trial = begin();
  const Workload workload(trial, steady);
  trial.run_for(500ms);
  const Node& first = trial.leader();
  trial.faults.crash(standby_of(trial, first, 2), 1h);
  put_up_firewall(trial, first, 300ms);
  EXPECT_TRUE(loses_the_lead_in_a_short_halt(trial, first));
  trial.run_for(2s);
  const Node& second = trial.leader();
  put_up_firewall(trial, second, 300ms);
  EXPECT_FALSE(loses_the_lead_in_a_short_halt(trial, second));
}

TEST_P(Scenario, NoHasteHidesTheCleanEndOfAClusterThatGoesDown) {
  Trial& trial = begin();
  carry_out(SetPhase{RunNumber{1}, RunPhase::paused});
  carry_out(MarkCleanEnd{});
  carry_out(MarkCleanEnd{});
  const Epoch epoch = trial.office().epoch;
  trial.faults.crash(trial.leader(), 1s);
  trial.run_for(takeover_delay / 2);
  EXPECT_EQ(trial.office().epoch, epoch);
}

}  // namespace
}  // namespace pluck::sim

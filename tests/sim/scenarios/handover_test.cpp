// The lead moves by plan.
#include "sim/handover_command.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::HasSubstr;

constexpr Traffic steady{.every = 2ms, .window = 1ms};

const Node& next_standby(const Trial& trial, uint32_t places = 1) {
  return trial.node(Role::trigger, (trial.leader().index + places) % 3);
}

Result<HandoverRequest::Outcome> hand_over(Trial& trial, std::optional<uint32_t> successor) {
  HandoverCommand command(trial.cluster.network, trial.config);
  command.start(successor);
  trial.await("a hand-over", [&] { return command.result().has_value(); }, 15s);
  return command.result().value_or(failure("no result"));
}

bool names_a_successor(Trial& trial, Duration limit) {
  return trial.loop.run_until([&] { return trial.office().successor.has_value(); }, limit);
}

/// Of the decisions that were sent since then, which must all be saved whole.
Duration longest_wait(Trial& trial, Duration since) {
  trial.await("all answers", [&] { return std::ranges::all_of(trial.senders, &Sender::idle); });
  Duration longest{};
  size_t failures = 0;
  for (const Sender& sender : trial.senders) {
    for (const Attempt& attempt : sender.attempts()) {
      if (attempt.sent_at >= since) {
        failures += attempt.complete == true ? 0 : 1;
        longest = std::max(longest, attempt.heard_at - attempt.sent_at);
      }
    }
  }
  EXPECT_EQ(failures, 0U);
  EXPECT_GT(longest, 0s);
  return longest;
}

Duration longest_wait_while(Trial& trial, const std::function<void()>& story) {
  const Duration since = trial.loop.elapsed();
  {
    const Workload workload(trial, steady);
    trial.run_for(300ms);
    story();
    trial.run_for(300ms);
  }
  return longest_wait(trial, since);
}

TEST_P(Scenario, AHandOverRefusesNothingAndIsHardlyFelt) {
  Trial& trial = begin();
  const Duration calm = longest_wait_while(trial, [] {});
  const Duration longest = longest_wait_while(trial, [&] {
    for (const uint32_t places : {1, 2, 2, 1}) {
      const Node& successor = next_standby(trial, places);
      const Epoch before = trial.office().epoch;
      const HandoverRequest::Outcome outcome = hand_over(trial, successor.index).value();
      EXPECT_EQ(outcome.to, &successor);
      EXPECT_TRUE(outcome.was_handed);
      EXPECT_EQ(trial.office().epoch, before + 1);
      trial.run_for(200ms);
    }
  });
  EXPECT_LT(seconds(longest), seconds(calm + 100ms));
}

TEST_P(Scenario, ATakeoverIsNotCalledAHandOver) {
  Trial& trial = begin();
  const Node& first = trial.leader();
  const auto tap = trial.cluster.network.tap;
  bool has_asked = false;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    const auto is_request = [](const Message& message) { return message.kind == AskHandover::kind; };
    has_asked |= to == first.id && std::erase_if(messages, is_request) > 0;
  };
  HandoverCommand command(trial.cluster.network, trial.config);
  command.start(std::nullopt);
  trial.await("the request", [&] { return has_asked; });
  trial.faults.crash(first, 5s);
  trial.await("its end", [&] { return command.result().has_value(); }, 15s);
  trial.cluster.network.tap = tap;

  const HandoverRequest::Outcome outcome = command.result().value().value();
  EXPECT_EQ(outcome.from, &first);
  EXPECT_EQ(outcome.to, &trial.leader());
  EXPECT_FALSE(outcome.was_handed);
}

TEST_P(Scenario, TheLeadIsNotHandedToANodeThatIsOut) {
  Trial& trial = begin();
  const Epoch before = trial.office().epoch;
  const Node& out = next_standby(trial);
  trial.faults.knock_out(out, 1h);
  EXPECT_THAT(hand_over(trial, out.index).error().message, HasSubstr(out.name + " does not answer"));
  trial.faults.cut_from_etcd(next_standby(trial, 2).id, 8s);
  trial.run_for(20ms);
  EXPECT_THAT(hand_over(trial, std::nullopt).error().message, HasSubstr("waiting for etcd"));
  EXPECT_EQ(hand_over(trial, trial.leader().index).value().epoch, before);

  const Node& fit = next_standby(trial, 2);
  EXPECT_EQ(hand_over(trial, std::nullopt).value().to, &fit);
}

TEST_P(Scenario, AFailureInTheMiddleOfAHandOverCostsNoMoreThanATakeover) {
  Trial& trial = begin();
  // A write may land long after its writer was cut off, which delays any takeover by as much.
  std::map<NodeId, Duration> struck_at;
  Duration latest_write{};
  const auto on_write = trial.cluster.etcd.on_write;
  trial.cluster.etcd.on_write = [&](NodeId writer, const std::string& value) {
    on_write(writer, value);
    if (trial.cluster.etcd.cut_off.contains(writer)) {
      latest_write = std::max(latest_write, trial.loop.elapsed() - struck_at.at(writer));
    }
  };
  SimRandom& random = trial.loop.random();
  HandoverCommand command(trial.cluster.network, trial.config);
  const Duration longest = longest_wait_while(trial, [&] {
    for (int turn = 0; turn < 4; ++turn) {
      const Node& victim = next_standby(trial, turn % 2);
      command.start(next_standby(trial).index);
      if (turn < 2) {
        ASSERT_TRUE(names_a_successor(trial, 1s));
      }
      trial.run_for(turn < 2 ? random.spread(10us, 30ms) : random.between(0ms, 150ms));
      struck_at[victim.id] = trial.loop.elapsed();
      trial.faults.knock_out(victim, 1500ms);
      trial.run_for(2500ms);
    }
  });
  trial.cluster.etcd.on_write = on_write;
  EXPECT_LT(seconds(longest - latest_write), 1);
}

TEST_P(Scenario, ALeaderThatCannotCommitKeepsItsTriggersInsteadOfHandingOver) {
  Trial& trial = begin();
  const auto tap = trial.cluster.network.tap;
  // The storage nodes seem well to the standbys.
  trial.cluster.network.tap = [tap](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    std::erase_if(messages, [](const Message& message) { return message.kind == PutBlob::kind; });
  };
  const Attempt& attempt = trial.submit(decision());
  trial.run_for(trial.config.ring_length());
  EXPECT_THAT(hand_over(trial, std::nullopt).error().message, HasSubstr("cannot commit"));
  trial.cluster.network.tap = tap;
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.crash(node, 10ms);
  }
  EXPECT_EQ(answered(attempt).complete, true);
}

using Handicap = std::function<void(const Node&, Duration length)>;

/// One of each kind, of a random strength.
std::vector<Handicap> handicaps(Trial& trial) {
  SimRandom& random = trial.loop.random();
  Faults& faults = trial.faults;
  const Duration halt = random.spread(60ms, 400ms);
  return {[&, stretch = random.between(500, 1000)](const Node& node, Duration length) {
            faults.starve(node, stretch, length);
          },
          [&, halt, run = random.between(40ms, halt)](const Node& node, Duration length) {
            faults.stutter(node, halt, run, length);
          },
          [&, loss = random.one_of({0.15, 0.3})](const Node& node, Duration length) {
            faults.lose_packets_to(node.id, loss, length);
          },
          [&, extra = random.spread(60ms, 200ms)](const Node& node, Duration length) {
            faults.delay(node.id, extra, length);
          }};
}

TEST_P(Scenario, TheLeadLeavesASlowMachineAndStaysAway) {
  Trial& trial = begin();
  const Node& slow = trial.leader();
  const Epoch before = trial.office().epoch;
  handicaps(trial).at(GetParam() % 4)(slow, 1h);
  {
    const Workload workload(trial, steady);
    trial.await("a hand-over", [&] { return trial.office().epoch > before; }, 3s);
    trial.run_for(1s);
  }
  EXPECT_LT(seconds(longest_wait_while(trial, [&] { trial.run_for(2s); })), 0.1);
  EXPECT_NE(trial.leader().name, slow.name);
  EXPECT_EQ(trial.office().epoch, before + 1);
}

TEST_P(Scenario, TheLeadLeavesAHostThatDropsLargePackets) {
  Trial& trial = begin();
  trial.run_for(2s);
  const Node& deaf = trial.leader();
  const Epoch before = trial.office().epoch;
  trial.faults.drop_large_packets(deaf.host, 1500, 1h);
  trial.await("a hand-over", [&] { return trial.office().epoch > before; }, 2s);
  trial.run_for(12s);
  EXPECT_EQ(trial.office().epoch, before + 1);
  EXPECT_NE(trial.leader().host, deaf.host);
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
}

TEST_P(Scenario, TheLeadPassesOverAStandbyThatWouldBeAsSlow) {
  Trial& trial = begin();
  const Epoch before = trial.office().epoch;
  const Node& sound = next_standby(trial, 1 + GetParam() % 2);
  trial.cluster.world(trial.leader()).set_step_time(2ms);
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.starve(node, node.id == sound.id ? 1 : 4, 1h);
  }
  longest_wait_while(trial, [&] { trial.run_for(3s); });
  EXPECT_EQ(trial.leader().name, sound.name);
  EXPECT_EQ(trial.office().epoch, before + 1);
}

TEST_P(Scenario, TheLeadStaysWhenAllThreeMachinesAreSlow) {
  Trial& trial = begin();
  const Epoch before = trial.office().epoch;
  const Handicap handicap = handicaps(trial).at(GetParam() % 4);
  const Workload workload(trial, {});
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    handicap(node, 1h);
    trial.run_for(trial.loop.random().between(0ms, 50ms));
  }
  // Losses are random, so one node's paths may be spared for the first second.
  trial.run_for(3s);
  const Epoch settled = trial.office().epoch;
  EXPECT_LE(settled, before + (GetParam() % 4 == 2 ? 1 : 0));
  trial.run_for(20s);
  EXPECT_EQ(trial.office().epoch, settled);
}

TEST_P(Scenario, TheLeadStaysThroughAnOverloadAndSingleHoldUps) {
  Trial& trial = begin();
  const Epoch before = trial.office().epoch;
  const NodeId leader = trial.leader().id;
  const Workload workload(trial, {});
  trial.cluster.network.world(leader).set_step_time(80ms);
  trial.run_for(5s);
  trial.cluster.network.world(leader).set_step_time(0ms);
  trial.faults.pause(leader, 400ms);
  trial.run_for(3s);
  trial.faults.cut(leader, next_standby(trial, 1).id, 2s);
  trial.faults.cut(leader, next_standby(trial, 2).id, 2s);
  trial.run_for(5s);
  EXPECT_EQ(trial.office().epoch, before);
}

TEST_P(Scenario, SlownessThatFollowsTheLeadMovesItEverMoreSeldom) {
  Trial& trial = begin();
  const Epoch before = trial.office().epoch;
  for (const Duration end = trial.loop.elapsed() + 45s; trial.loop.elapsed() < end;
       trial.loop.run_for(100ms)) {
    trial.faults.delay(trial.leader().id, 100ms, 99ms);
  }
  EXPECT_GE(trial.office().epoch, before + 2);
  EXPECT_LE(trial.office().epoch, before + 6);
}

}  // namespace
}  // namespace pluck::sim

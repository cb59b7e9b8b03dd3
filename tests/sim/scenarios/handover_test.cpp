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
      EXPECT_EQ(hand_over(trial, successor.index).value().to, &successor);
      EXPECT_EQ(trial.office().epoch, before + 1);
      trial.run_for(200ms);
    }
  });
  EXPECT_LT(seconds(longest), seconds(calm + 100ms));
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
  // A write that lands long after its writer was cut off delays any takeover by as much.
  trial.cluster.etcd.lateness = trial.cluster.etcd.timeout;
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
      trial.faults.knock_out(victim, 1500ms);
      trial.run_for(2500ms);
    }
  });
  EXPECT_LT(seconds(longest), 1);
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

}  // namespace
}  // namespace pluck::sim

// A trigger has its number, and its leader falls silent before the claim has reached the readout node.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class UnheardClaims : public Scenario {
 protected:
  const Attempt& number_and_stall(Trial& trial, Duration ahead) {
    trial.run_for(300ms);
    trial.faults.withhold(Keep::kind, trial.node(Role::readout, 0).id, 1s);
    const Attempt& attempt = trial.submit(decision(module(0), ahead));
    trial.await("its number", [&] { return trial.ledger.find(attempt.decision) != nullptr; });
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      const Duration length = ahead + 3 * trial.config.buffer;
      GetParam() == 1 ? trial.faults.pause(node.id, length) : trial.faults.crash(node, length);
    }
    EXPECT_FALSE(attempt.trigger);
    return attempt;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnheardClaims, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(UnheardClaims, CostAWindowNearThePresentNothing) {
  EXPECT_EQ(answered(number_and_stall(begin(), 200ms)).complete, true);
}

TEST_P(UnheardClaims, CostAWindowNothingThatIsAsFarAheadAsTheLast) {
  Trial& trial = begin();
  answered(trial.submit(decision(module(0), 4s)));
  EXPECT_EQ(answered(number_and_stall(trial, 4s)).complete, true);
}

TEST_P(UnheardClaims, TakeNoHoldFromAnAcceptedTriggerThatTheRingsWriterMustRescue) {
  Trial& trial = begin();
  const Attempt& promised = accepted(trial.submit(decision(module(0), 5s, trial.config.hold * 3 / 4)));
  answered(trial.submit(decision(module(0))));
  trial.run_for(300ms);
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.pause(node.id, 10s);
  }
  trial.run_for(3500ms);
  trial.faults.pause(trial.node(Role::readout, 0).id, 6s);
  EXPECT_EQ(answered(promised).complete, true);
}

/// With more nodes than shards, some shard has the silent one and others too.
TEST_P(Scenario, NoTriggerIsAcceptedWhileOneOfItsReadoutNodesIsSilent) {
  Config config = small_config({.readouts = 16});
  config.detector.modules = 16;
  config.selection.weights.resize(config.detector.modules, 1);
  Trial& trial = begin(config);
  trial.run_for(300ms);
  trial.faults.pause(trial.node(Role::readout, 1).id, 1s);
  const Attempt& attempt = trial.submit(decision(AllModules{}));
  trial.run_for(800ms);
  EXPECT_TRUE(trial.ledger.find(attempt.decision));
  EXPECT_FALSE(attempt.trigger);
  EXPECT_EQ(answered(attempt).complete, true);
}

}  // namespace
}  // namespace pluck::sim

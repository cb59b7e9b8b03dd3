// Hosts that answer, but are slow or cannot work.
#include "format/builder_messages.h"
#include "sim/salvage_command.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

/// Keeps, jobs and reports are smaller than this, and the samples of a trigger are larger.
constexpr size_t small_message = 900;
constexpr Duration window = 90ms;

Config whole_modules_config() {
  Config config = folded_config();
  config.layout = LinkLayout::by_module;
  config.detector.modules = 6;
  config.selection.weights.resize(6, 1);
  return config;
}

/// So many that a builder always has one left to try, which answers its heartbeats.
Config with_many_storage_nodes(Config config) {
  std::vector<Node> nodes = small_config({.readouts = 6, .builders = 6, .storage = 24}).nodes;
  for (Node& node : nodes) {
    if (const std::span<const Node> before = config.nodes_of(node.role); node.index < before.size()) {
      node.host = before[node.index].host;
    }
  }
  config.nodes = std::move(nodes);
  return config;
}

class Limping : public Scenario {
 protected:
  struct Outcome {
    Duration longest_wait{};
    int incomplete = 0;
  };

  /// Plays triggers on modules 0 and 1, which must all be saved.
  std::array<Outcome, 2> play(Trial& trial, Duration length) {
    std::array<std::vector<const Attempt*>, 2> attempts;
    for (int64_t left = length / 500ms; left > 0; --left, trial.run_for(500ms)) {
      for (const uint32_t number : {0, 1}) {
        attempts.at(number).push_back(&trial.submit(decision(module(number), 0s, window)));
      }
    }
    std::array<Outcome, 2> outcomes;
    for (const uint32_t number : {0, 1}) {
      for (Outcome& outcome = outcomes.at(number); const Attempt* attempt : attempts.at(number)) {
        outcome.incomplete += gaps_of(*attempt).empty() ? 0 : 1;
        outcome.longest_wait = std::max(outcome.longest_wait, attempt->heard_at - attempt->sent_at);
      }
    }
    return outcomes;
  }

  void lose_and_mend_first_host(Trial& trial);
  void name_each_host_by_one_trigger(Trial& trial);

  static std::vector<const Node*> nodes_of_host(const Trial& trial, uint32_t host) {
    return {&trial.node(Role::readout, host), &trial.node(Role::builder, host),
            &trial.node(Role::storage, host)};
  }
};

void Limping::lose_and_mend_first_host(Trial& trial) {
  trial.faults.drop_large_packets(trial.node(Role::readout, 0).host, small_message, 1h);
  const Attempt& promised = accepted(trial.submit(decision(module(0), 0s, window)));
  std::vector<const Attempt*> first;
  for (int left = 10; left > 0; --left, trial.run_for(500ms)) {
    first.push_back(&trial.submit(decision(module(0), 0s, window)));
    trial.submit(decision(module(1), 0s, window));
  }
  const auto [own, other] = play(trial, 12s);
  for (const Attempt* attempt : first) {  // Only a promise makes one wait longer.
    EXPECT_TRUE(attempt->is_open() ? attempt->trigger.has_value()
                                   : attempt->heard_at - attempt->sent_at < 8s);
  }
  EXPECT_EQ(own.incomplete, 24);
  EXPECT_LT(seconds(own.longest_wait), 8);
  EXPECT_EQ(other.incomplete, 0);
  EXPECT_LT(seconds(other.longest_wait), 1);
  EXPECT_LT(seconds(play(trial, 8s)[0].longest_wait), 2);

  const Attempt& early = trial.submit(decision(module(0), 1s, window));
  trial.run_for(900ms);
  EXPECT_FALSE(early.trigger.has_value()) << "its samples were promised";

  EXPECT_TRUE(promised.is_open());
  trial.faults.heal();
  play(trial, 3s);
  EXPECT_EQ(answered(promised).complete, true);
  EXPECT_EQ(play(trial, 2s)[0].incomplete, 0);
  EXPECT_TRUE(accepted(trial.submit(decision(module(0), 1s, window))).is_open());
}

TEST_P(Limping, AStripedHostThatDropsLargePacketsIsGivenUpInBoundedTimeAndTakenBack) {
  lose_and_mend_first_host(begin(folded_config()));
}

TEST_P(Limping, SoIsAHostWithWholeModules) {
  lose_and_mend_first_host(begin(whole_modules_config()));
}

TEST_P(Limping, SoIsAHostWithoutABuilder) {
  lose_and_mend_first_host(begin(small_config({.readouts = 4})));
}

/// The builder beside the node gets its samples but cannot store them, and no other job shows it up.
void Limping::name_each_host_by_one_trigger(Trial& trial) {
  trial.cluster.network.conditions.give_up = 2500ms;
  std::vector<uint32_t> failing;
  const auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    dispatch<TriggerStatus>(messages.front(), [&](const TriggerStatus& status) {
      failing = status.leading ? status.failing_readouts : failing;
    });
    tap(from, to, messages);
  };
  const SalvageCommand asker(trial.cluster.network, trial.config);
  for (const uint32_t host : {1, 2, 0}) {
    trial.faults.drop_large_packets(trial.node(Role::readout, host).host, small_message, 1h);
    const ModuleId own = trial.config.detector.module_of(trial.config.links_of_readout(host).front());
    const Attempt& lone = trial.submit(decision(module(own.value), 0s, window));
    trial.run_for(8s);
    EXPECT_THAT(failing, testing::ElementsAre(host));
    trial.faults.heal();
    EXPECT_EQ(answered(lone).complete, true);
    trial.run_for(5s);
  }
  trial.cluster.network.tap = tap;
}

TEST_P(Limping, OneTriggerIsEnoughToNameAStripedHostThatDropsLargePackets) {
  name_each_host_by_one_trigger(begin(with_many_storage_nodes(folded_config())));
}

TEST_P(Limping, OneTriggerIsEnoughToNameAHostWithWholeModules) {
  name_each_host_by_one_trigger(begin(with_many_storage_nodes(whole_modules_config())));
}

TEST_P(Limping, AHostThatDropsLargePacketsForLessThanTheBufferLosesNothing) {
  Config config = folded_config();
  config.buffer = 6s;
  Trial& trial = begin(config);
  trial.faults.drop_large_packets(trial.node(Role::readout, 1).host, small_message, 5s);
  EXPECT_EQ(play(trial, 6s)[0].incomplete, 0);
}

TEST_P(Limping, ANewLeaderKeepsAPromiseThatASilentNodeKeepsItFromRenewing) {
  Trial& trial = begin(small_config({.readouts = 4}));
  const Attempt& promised = accepted(trial.submit(decision(AllModules{}, 500ms, window)));
  trial.faults.drop_large_packets(trial.node(Role::readout, 0).host, small_message, 1h);
  trial.faults.pause(trial.node(Role::readout, 3).id, 1h);
  trial.faults.crash(trial.leader(), 1s);
  for (int left = 20; left > 0; --left, trial.run_for(500ms)) {
    trial.submit(decision(module(1), 0s, window));
  }
  EXPECT_EQ(play(trial, 4s)[0].incomplete, 8);
  EXPECT_TRUE(promised.is_open());
  trial.faults.heal();
  EXPECT_THAT(gaps_of(promised), testing::IsEmpty());
}

TEST_P(Limping, ABuilderThatDropsLargePacketsIsGoneRound) {
  Trial& trial = begin(small_config({.builders = 3}));
  trial.faults.drop_large_packets(trial.node(Role::builder, 1).host, small_message, 1h);
  for (const Outcome& outcome : play(trial, 12s)) {
    EXPECT_EQ(outcome.incomplete, 0);
    EXPECT_LT(seconds(outcome.longest_wait), 1);
  }
}

TEST_P(Limping, NoNodeIsGivenUpBecauseAllBuildersDropLargePackets) {
  Trial& trial = begin();
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.drop_large_packets(builder.host, small_message, 15s);
  }
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, 0s, window)), 25s).complete, true);
}

TEST_P(Limping, ABuilderThatAnswersButFinishesNoJobIsGoneRound) {
  Trial& trial = begin(folded_config());
  trial.faults.withhold(Job::kind, trial.node(Role::builder, 1).id, 1h);
  const auto [own, other] = play(trial, 12s);
  EXPECT_EQ(own.incomplete, 0);
  EXPECT_LT(seconds(own.longest_wait), 4);
  EXPECT_LT(seconds(other.longest_wait), 0.25);
}

TEST_P(Limping, AcceptedWaitsOnlyForTheTriggersOwnNodes) {
  Trial& trial = begin(small_config({.readouts = 4}));
  trial.faults.pause(trial.node(Role::readout, 1).id, 900ms);
  const Attempt& on_all = trial.submit(decision(AllModules{}, 1s));
  const Attempt& on_neighbours = trial.submit(decision(ListedModules{{ModuleId{0}, ModuleId{2}}}, 1s));
  trial.run_for(400ms);
  EXPECT_TRUE(on_neighbours.trigger.has_value());
  EXPECT_FALSE(on_all.trigger.has_value());
}

TEST_P(Limping, TheStatusFollowsManyTriggersThatWaitForOneNode) {
  Config config = small_config({.readouts = 4});
  config.buffer = 10s;
  Trial& trial = begin(config);
  std::vector<ModuleStatus> modules;
  const auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    dispatch<TriggerStatus>(messages.front(), [&](const TriggerStatus& status) {
      modules = status.leading ? status.modules : modules;
    });
    tap(from, to, messages);
  };
  const SalvageCommand asker(trial.cluster.network, trial.config);
  for (const uint32_t number : {0, 1}) {
    trial.faults.pause(trial.node(Role::readout, number).id, 3s + 5s * number);
  }
  for (uint32_t number = 0; number < 4200; ++number) {
    trial.submit(decision(module(number % 2), 0s, 1ms));
  }
  const auto age_on = [&](uint32_t number) { return seconds(config.buffer - modules.at(number).margin); };
  trial.run_for(2s);
  EXPECT_NEAR(age_on(0), 2, 0.5);
  EXPECT_EQ(age_on(2), 0);
  trial.run_for(4s);
  EXPECT_EQ(age_on(0), 0);
  EXPECT_NEAR(age_on(1), 6, 0.5);
  trial.cluster.network.tap = tap;
}

TEST_P(Limping, FailuresBesideASlowHostLoseNothingAndCostTheOthersNoMore) {
  Trial& trial = begin(folded_config());
  SimRandom& random = trial.loop.random();
  const auto [halt, run] = std::pair{random.between(50ms, 450ms), random.between(50ms, 200ms)};
  for (const Node* node : nodes_of_host(trial, 1)) {
    trial.faults.stutter(*node, halt, run, 1h);
  }
  for (const Role role : {Role::trigger, Role::builder, Role::storage}) {
    trial.faults.crash(role == Role::trigger ? trial.leader() : trial.node(role, 4), 2500ms);
    for (const Outcome& outcome : play(trial, 4s)) {
      EXPECT_EQ(outcome.incomplete, 0);
      EXPECT_LT(seconds(outcome.longest_wait), 2) << name_of(role);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Limping, testing::Range<uint64_t>(1, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace pluck::sim

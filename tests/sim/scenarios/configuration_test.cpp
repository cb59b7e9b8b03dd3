// Trigger nodes that start from different files, and hosts that go down in a run.
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

Config with_seed(Config config, uint64_t seed, Standing standing) {
  config.selection.seed = seed;
  config.standing = standing;
  return config;
}

Reconfigure applying_seed(const Config& config, uint64_t seed) {
  return {checksum_of(config.source), configured_by(with_seed(config, seed, Standing::proposal))};
}

TEST_P(Scenario, AnAppliedSelectionHoldsFromTheNextRunWhoeverLeads) {
  Trial& trial = begin();
  trial.run_for(2s);
  carry_out(applying_seed(trial.config, 77));
  answered(trial.submit(decision(RandomModules{1})));
  trial.run_for(40s);  // So that a new leader has no other reason to read that page.
  trial.cluster.trigger_config = with_seed(trial.config, 88, Standing::in_force);
  lose_trigger_nodes_and_etcd();
  answered(trial.submit(decision(RandomModules{1})));
  EXPECT_EQ(trial.ledger.settings().selection.seed, trial.config.selection.seed);

  carry_out(RollRun{RunNumber{2}});
  EXPECT_EQ(trial.ledger.settings().selection.seed, 77);
}

TEST_P(Scenario, OnlyTheFirstLeaderAfterDownLogsItsFile) {
  Trial& trial = begin();
  trial.cluster.trigger_config = with_seed(trial.config, 88, Standing::proposal);
  start_cold(trial);
  carry_out(RollRun{RunNumber{2}});
  EXPECT_EQ(trial.ledger.settings().selection.seed, 88);

  carry_out(applying_seed(trial.config, 77));
  knock_out_all(Role::trigger, 1s);
  trial.run_for(5s);
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.crash(node, 100ms);
  }
  trial.faults.replace_etcd(10ms);
  carry_out(RollRun{RunNumber{3}});
  EXPECT_EQ(trial.ledger.settings().selection.seed, 77);
}

TEST_P(Scenario, AFileIsNotLoggedIfOnlyTheTriggerHostsWereDown) {
  Trial& trial = begin();
  carry_out(applying_seed(trial.config, 77));
  trial.cluster.trigger_config = with_seed(trial.config, 88, Standing::proposal);
  lose_trigger_nodes_and_etcd();
  carry_out(RollRun{RunNumber{2}});
  EXPECT_EQ(trial.ledger.settings().selection.seed, 77);
}

TEST_P(Scenario, NoLeaderStartsWithoutAStorageNodeThatTheLogNames) {
  Trial& trial = begin();
  Config fewer = trial.config;
  fewer.nodes.pop_back();
  trial.cluster.trigger_config = fewer;
  lose_trigger_nodes_and_etcd();
  trial.run_for(3s);
  EXPECT_EQ(trial.office().epoch, Epoch{0});

  trial.cluster.trigger_config.reset();
  lose_trigger_nodes_and_etcd();
}

TEST_P(Scenario, AHostMayGoDownOnlyOnceItsModulesAreClosedAndTheirTriggersSaved) {
  Trial& trial = begin();
  const Attempt& open = accepted(trial.submit(decision(module(0), 3s)));
  trial.command(Depart{{ModuleId{0}}});
  trial.run_for(300ms);
  trial.faults.crash(trial.leader(), 50ms);
  trial.await("the answer", [&] { return trial.answers.open_commands() == 0; });
  EXPECT_TRUE(trial.ledger.find(*open.trigger)->saved_at);
  EXPECT_EQ(answered(trial.submit(decision(module(0)))).refusal, RefusalReason::busy);
  EXPECT_EQ(answered(trial.submit(decision(module(1)))).complete, true);

  // The closure ends with the asker's session.
  trial.faults.crash(trial.leader(), 50ms);
  EXPECT_EQ(answered(trial.submit(decision(module(0), 1s))).complete, true);
}

}  // namespace
}  // namespace pluck::sim

// The cluster's format rises only when an operator says so, and never falls (C4).
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

/// As a host has it that knows this format and whose file has this key.
Config of_a_host(Config config, std::optional<FormatVersion> known, std::optional<FormatVersion> key,
                 Standing standing = Standing::in_force) {
  config.format = known;
  config.source.text = key ? fmt::format("[cluster]\nformat = {}\n", *key) : "";
  config.standing = standing;
  return config;
}

Config upgraded_config() {
  return of_a_host(small_config(), 5, {}, Standing::proposal);
}

FormatVersion format_of_log(const Trial& trial) {
  return trial.ledger.pages().back().header.format;
}

TEST_P(Scenario, ANewLogHasTheNewestFormatFromItsFirstPage) {
  EXPECT_EQ(begin().ledger.pages().front().header.format, newest_version);
}

TEST_P(Scenario, ALeaderWhoseHostKnowsNoPastKeepsTheLogsFormat) {
  Trial& trial = begin(upgraded_config());
  trial.cluster.trigger_config = of_a_host(trial.config, {}, {}, Standing::first_proposal);
  start_cold(trial);
  carry_out(RollRun{RunNumber{2}});
  EXPECT_EQ(format_of_log(trial), 5);
}

TEST_P(Scenario, AFileRaisesTheFormatOnlyWhenItIsTakenUp) {
  Trial& trial = begin(upgraded_config());
  trial.cluster.trigger_config = of_a_host(trial.config, 6, 6, Standing::proposal);
  lose_trigger_nodes_and_etcd();
  carry_out(RollRun{RunNumber{2}});
  EXPECT_EQ(format_of_log(trial), 5);

  trial.formats.allow(6);
  start_cold(trial);
  carry_out(RollRun{RunNumber{3}});
  EXPECT_EQ(format_of_log(trial), 6);
}

TEST_P(Scenario, TheFormatIsRaisedUnderLoadAndOutlastsHostsThatHaveNotHeard) {
  Trial& trial = begin(upgraded_config());
  {
    const Workload workload(trial, random_traffic(trial.loop.random(), trial.config.detector));
    trial.run_for(500ms);
    carry_out(Reconfigure{checksum_of(trial.config.source), configured_by(of_a_host(trial.config, 6, 6))});
    EXPECT_EQ(format_of_log(trial), 6);
    mix_versions(trial.cluster, trial.config, GetParam());
    for (const Role role : {Role::trigger, Role::builder, Role::storage, Role::readout}) {
      for (const Node& node : trial.config.nodes_of(role)) {
        trial.faults.crash(node, 50ms);
        trial.run_for(300ms);
      }
    }
  }
  trial.settle();
  trial.cluster.trigger_config = of_a_host(trial.config, 5, 5, Standing::proposal);
  start_cold(trial);
  const size_t pages = trial.ledger.pages().size();
  trial.settle();
  EXPECT_GT(trial.ledger.pages().size(), pages);
  EXPECT_EQ(format_of_log(trial), 6);
}

/// As while the hosts are restarted one by one after `pluck apply`, or with a client of the last release.
TEST_P(Scenario, AClientIsRelayedWhateverItAndTheLeaderSpeak) {
  Trial& trial = begin();
  Sender& client = trial.senders[0];
  for (const auto& [of_client, of_leader] : {std::pair{6U, 5U}, {5U, 6U}}) {
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      trial.cluster.network.set_spoken(node.id, of_leader);
      trial.faults.crash(node, 50ms);
    }
    answered(trial.submit(decision()));
    const Node& leader = trial.leader();
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      if (node.id != leader.id) {
        trial.cluster.network.set_spoken(node.id, 6);
        trial.faults.crash(node, 50ms);
      }
    }
    trial.run_for(1s);
    trial.faults.cut(client.place(), leader.id, 1h);
    trial.faults.cut(leader.id, client.place(), 1h);
    trial.cluster.network.set_spoken(client.place(), of_client);
    client.restart();
    EXPECT_EQ(answered(trial.submit(decision()), 1500ms).complete, true);
    EXPECT_EQ(trial.leader().id, leader.id);
    trial.faults.heal();
  }
}

}  // namespace
}  // namespace pluck::sim

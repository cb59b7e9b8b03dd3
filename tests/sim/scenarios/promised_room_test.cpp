// Something else fills every disk while triggers are unsaved.
#include <gtest/gtest-spi.h>

#include "sim/scenarios/scenario.h"
#include "sim/tight_room.h"

namespace pluck::sim {
namespace {

void fill_all_disks(Trial& trial) {
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.trouble_disk(StorageId{node.index}, Faults::DiskTrouble::full, 1h);
  }
}

TEST_P(Scenario, AcceptedTriggersAreSavedAndTheRunStopsOnDisksThatSomethingElseHasFilled) {
  Trial& trial = begin();
  for (const Duration ahead : {1s, 2s, 3s}) {
    trial.submit(decision(AllModules{}, ahead, 500ms));
  }
  trial.await("the triggers to be accepted", [&] { return trial.ledger.unsaved() == 3; });
  trial.run_for(100ms);
  fill_all_disks(trial);
  trial.await("the triggers to be saved", [&] { return trial.ledger.unsaved() == 0; });
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
}

TEST_P(Scenario, AnAcceptedDumpIsSavedWholeOnDisksThatSomethingElseHasFilled) {
  Config config = small_config();
  config.detector.channels = 15;
  Trial& trial = begin(config);
  Decision dump = decision();
  dump.after = 20s;
  dump.dump = true;
  const Attempt& attempt = trial.submit(dump);
  for (const Node& node : config.nodes_of(Role::storage)) {
    trial.cluster.disk(StorageId{node.index}).conditions.allocation = 700ms;
  }
  accepted(attempt);
  fill_all_disks(trial);
  EXPECT_THAT(gaps_of(answered(attempt, 60s)), testing::IsEmpty());
}

TEST_P(Scenario, OnTightDisksADumpKeepsItsRoomWhileItWaitsForAReadoutNode) {
  Config config = tight_config(2);
  config.detector.channels = 90;
  Trial& trial = begin(config);
  Decision dump = decision(module(0), 2s, 1s);
  dump.dump = true;
  const Attempt& attempt = accepted(trial.submit(dump));
  trial.faults.pause(trial.node(Role::readout, 0).id, 1h);
  trial.run_for(10s);
  for (const Duration length : {500ms, 20ms}) {
    while (!answered(trial.submit(decision(module(3), 0s, length))).refusal && trial.findings.all().empty()) {
      trial.run_for(length);
    }
  }
  EXPECT_TRUE(attempt.is_open());
  // A node keeps back an eighth, and packs get at most half of that.
  EXPECT_LE(trial.cluster.disk(StorageId{0}).used_bytes() +
                config.detector.module_bytes(config.detector.samples_in(dump.window())),
            config.storage_quota_bytes / 16 * 15);
  trial.faults.heal();
  EXPECT_THAT(gaps_of(attempt), testing::IsEmpty());
  require_all_to_fit(trial);
}

TEST_P(Scenario, OnTightDisksTheHitsOfDecisionsFitAfterAStall) {
  Trial& trial = begin();
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.cluster.disk(StorageId{node.index}).conditions.capacity = 8U << 20;
  }
  answered(trial.submit(decision()));
  trial.run_for(1s);
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.pause(node.id, 2s);
  }
  const ActiveModules activity{std::vector(50'000, Hit{LinkId{0}, trial.loop.clock(), int64_t{1} << 30})};
  std::vector<const Attempt*> attempts(40);
  std::ranges::generate(attempts, [&] { return &trial.submit(decision(activity)); });
  trial.await("each to be saved or refused",
              [&] { return std::ranges::none_of(attempts, &Attempt::is_open); });
  EXPECT_TRUE(std::ranges::any_of(attempts, [](const Attempt* each) { return each->complete.has_value(); }));
  require_all_to_fit(trial);
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.cluster.disk(StorageId{node.index}).conditions = {};
  }
}

/// The leader dies before it writes another page. It is expected to fail.
TEST_P(Scenario, ASavedRecordHoldsUpNoStopAfterATakeoverBesideAFullDisk) {
  Config config = small_config({.readouts = 1});
  config.detector.channels = 60;
  Trial& trial = begin(config);
  constexpr StorageId full{2};
  trial.faults.trouble_disk(full, Faults::DiskTrouble::full, 1h);
  trial.cluster.disk(full).conditions.capacity += 256U << 10;  // For pages.
  trial.run_for(1s);
  const Attempt& attempt = trial.submit(decision(AllModules{}, 0s, 1s));
  ASSERT_TRUE(trial.loop.run_until([&] { return attempt.complete.has_value(); }));
  trial.faults.crash(trial.leader(), 1h);
  trial.faults.crash(trial.node(Role::storage, 0), 1h);
  trial.command(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(8s);
  EXPECT_EQ(trial.ledger.state().phase, RunPhase::stopped);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trial.answers.open_commands(), 0) << "bug 281: the stop waits",
                          "bug 281");
}

}  // namespace
}  // namespace pluck::sim

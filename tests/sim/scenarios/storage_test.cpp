// Disks that fill, fail or forget, and finding the log on them again.
#include "client/single_copies.h"
#include "client/status.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using DiskLoss = Faults::DiskLoss;
using DiskTrouble = Faults::DiskTrouble;

constexpr StorageId first{0};
constexpr StorageId second{1};
constexpr StorageId third{2};

const Node& node_of(const Trial& trial, StorageId id) {
  return trial.node(Role::storage, id.value);
}

void run_traffic(Trial& trial, Duration length) {
  {
    const Workload workload(trial, {});
    trial.run_for(length);
  }
  trial.run_for(500ms);
}

/// What `pluck status` would show.
ClusterStatus poll_status(Trial& trial) {
  SimWorld& world = trial.cluster.network.start(trial.cluster.network.add_client("status"));
  StatusPoll poll(world, trial.config);
  poll.start();
  world.run(poll);
  trial.await("status", [&] { return poll.finished(); }, 3s);
  world.crash();
  return poll.result();
}

void await_repair(Trial& trial) {
  trial.await("single_copy_blobs to be 0", [&] { return poll_status(trial).single_copy_blobs == 0; }, 60s);
  trial.faults.note_repaired();
}

TEST_P(Scenario, NothingSavedIsLostWhenEveryHostLosesPowerAtOnce) {
  Trial& trial = begin();
  const Workload workload(trial, {.every = 5ms});
  for (int times = 0; times < 3; ++times) {
    trial.run_for(1s);
    for (const Node& node : trial.config.nodes) {
      trial.faults.power_off(node.host, 100ms);
    }
    trial.faults.replace_etcd(100ms);
  }
}

TEST_P(Scenario, ANewEtcdClusterWaitsForEveryStorageNode) {
  Trial& trial = begin();
  trial.faults.snapshot_disk(first);
  trial.faults.crash(node_of(trial, third), 1s);
  answered(trial.submit(decision()));
  // Now only the second node, which is silent, has the end of the log.
  trial.faults.lose_disk(first, DiskLoss::rolled_back, 100ms);
  trial.faults.crash(node_of(trial, second), 8s);
  lose_trigger_nodes_and_etcd();
  const Attempt& attempt = trial.submit(decision());
  trial.run_for(7s);
  EXPECT_TRUE(attempt.is_open() && !attempt.trigger);
}

TEST_P(Scenario, AHeadThatIsFoundOnOneDiskGetsItsSecondCopyFirst) {
  Trial& trial = begin(small_config({.storage = 2}));
  trial.faults.cut(trial.leader().id, node_of(trial, second).id, 100ms);
  trial.submit(decision());
  trial.run_for(20ms);
  lose_trigger_nodes_and_etcd();
}

TEST_P(Scenario, ALateLeaderOfAnOldEtcdClusterCannotOutrankTheLog) {
  Trial& trial = begin();
  const Node& first_leader = trial.leader();
  trial.faults.crash(first_leader, 1h);
  // Both standbys win the office in turn, and are frozen before they write a page.
  for (const Epoch epoch : {Epoch{2}, Epoch{3}}) {
    ASSERT_TRUE(trial.loop.run_until([&] { return trial.office().epoch == epoch; }));
    trial.faults.pause(trial.leader().id, 1h);
  }
  const Node& late = trial.leader();
  trial.faults.replace_etcd(1ms);
  trial.cluster.start(first_leader);
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);

  // Its epoch is higher than the one that has just saved a record.
  trial.faults.cut_from_etcd(late.id, 1s);
  trial.cluster.world(late).resume();
  trial.run_for(500ms);
  lose_trigger_nodes_and_etcd();
}

TEST_P(Scenario, ALongChainOfADeposedLeaderDoesNotOutrankItsSuccessor) {
  Trial& trial = begin();
  trial.faults.cut_from_etcd(trial.leader().id, 1h);
  for (int pages = 0; pages < 50; ++pages) {
    trial.submit(decision(), 1);
    trial.run_for(5ms);
  }
  trial.senders[1].restart();
  trial.faults.crash(node_of(trial, third), 2s);
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
  lose_trigger_nodes_and_etcd();
}

TEST_P(Scenario, EachDiskInTurnMayBeLostOnceStatusShowsTheLastOneRepaired) {
  Trial& trial = begin();
  for (const StorageId disk : {first, second, third}) {
    trial.faults.snapshot_disk(disk);
    run_traffic(trial, 500ms);
    trial.faults.lose_disk(disk, trial.loop.random().one_of({DiskLoss::wiped, DiskLoss::rolled_back}), 100ms);
    trial.run_for(110ms);
    await_repair(trial);
  }
}

TEST_P(Scenario, DamageThatNobodyReadsIsFoundAndRepaired) {
  Trial& trial = begin(small_config({.storage = 2}));
  run_traffic(trial, 1s);
  for (int places = 0; places < 30; ++places) {
    trial.faults.lose_disk(first, DiskLoss::damaged, std::nullopt);
  }
  trial.run_for(20s);
  trial.faults.note_repaired();
  trial.faults.lose_disk(second, DiskLoss::wiped, 100ms);
}

TEST_P(Scenario, ADamagedCopyIsNeverReturned) {
  Trial& trial = begin(small_config({.storage = 2}));
  answered(trial.submit(decision(AllModules{}, 0s, 1s)));
  const BlobRef pack = trial.ledger.triggers().begin()->second.packs.at(0).blob;
  trial.copies.distrust(pack.first_copy);
  for (auto& [name, file] : trial.cluster.disk(pack.first_copy).files) {
    if (file.bytes.size() > pack.size) {
      file.bytes[pack.size / 2] ^= std::byte{1};
    }
  }
  trial.read(RunNumber{1}, {});
  trial.await("the read", [&] { return trial.reader.idle(); });
  EXPECT_FALSE(trial.reader.error());
}

TEST_P(Scenario, ANodeThatStaysDeadIsReplacedAsAHolder) {
  Trial& trial = begin();
  run_traffic(trial, 1s);
  trial.faults.lose_disk(first, DiskLoss::wiped, 1h);
  trial.run_for(40s);
  trial.faults.note_repaired();
  trial.faults.lose_disk(second, DiskLoss::wiped, 100ms);
}

TEST_P(Scenario, ANewEtcdClusterDoesNotWaitForARetiredNode) {
  Trial& trial = begin();
  run_traffic(trial, 1s);
  trial.faults.lose_disk(first, DiskLoss::wiped, 1h);
  carry_out(SetRetired{first, true});
  run_traffic(trial, 3s);
  lose_trigger_nodes_and_etcd();
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, 1s))).complete, true);
}

/// So that making copies takes seconds.
void slow_down(Trial& trial, std::initializer_list<StorageId> nodes, Duration delay) {
  for (const StorageId node : nodes) {
    trial.cluster.disk(node).conditions.delay = delay;
  }
}

TEST_P(Scenario, ARetiredNodeIsDrainedOnceTheOthersHaveItsData) {
  Trial& trial = begin();
  run_traffic(trial, 3s);
  slow_down(trial, {second, third}, 150ms);
  carry_out(SetRetired{first, true});
  trial.await("the log to call it drained", [&] {
    const bool was_drained = !trial.ledger.state().drained.empty();
    const std::optional<uint64_t> shown = poll_status(trial).single_copy_blobs;
    EXPECT_FALSE(was_drained && shown > 0);
    EXPECT_FALSE(shown == 0 && trial.ledger.state().drained.empty());
    return shown == 0;
  });
  slow_down(trial, {second, third}, 0ms);
  carry_out(SetRetired{first, false});
  EXPECT_TRUE(trial.ledger.state().drained.empty());
}

TEST_P(Scenario, ANodeThatWasGivenUpDrainsIfItTurnsOutToHaveTheOnlyCopies) {
  Trial& trial = begin();
  run_traffic(trial, 3s);
  slow_down(trial, {first}, 300ms);
  carry_out(SetRetired{.storage = first, .retired = true, .is_gone = true});
  trial.faults.lose_disk(second, DiskLoss::wiped, 100ms);
  trial.await("the log to take its word back", [&] { return trial.ledger.state().drained.empty(); });
  slow_down(trial, {first}, 0ms);
  trial.await("it to be drained", [&] { return !trial.ledger.state().drained.empty(); });
}

TEST_P(Scenario, ASilentRetiredNodeIsDrainedOnlyByAnOperatorsWord) {
  Trial& trial = begin();
  run_traffic(trial, 1s);
  trial.faults.lose_disk(first, DiskLoss::wiped, 1h);
  carry_out(SetRetired{first, true});
  trial.await("the others to make up for it",
              [&] { return count_single_copies(trial.config, poll_status(trial)) == 0; });
  trial.run_for(5s);
  EXPECT_EQ(poll_status(trial).single_copy_blobs, std::nullopt);
  EXPECT_TRUE(trial.ledger.state().drained.empty());
  carry_out(SetRetired{.storage = first, .retired = true, .is_gone = true});
  EXPECT_EQ(trial.ledger.state().drained, std::vector{first});
}

TEST_P(Scenario, AFailingDiskRaisesAnAlarmAndAnotherTakesTheCopy) {
  Trial& trial = begin();
  for (const DiskTrouble trouble : {DiskTrouble::full, DiskTrouble::read_only}) {
    trial.faults.trouble_disk(first, trouble, 3s);
    run_traffic(trial, 2s);
    EXPECT_EQ(trial.ledger.unsaved(), 0);
    EXPECT_FALSE(poll_status(trial).reports[node_of(trial, first).id.value].value().alarms.empty());
    trial.run_for(8s);
  }
}

TEST_P(Scenario, FullDisksMeanBusyAndAReleaseMakesRoom) {
  Config config = small_config();
  config.storage_quota_bytes = 8U << 20;
  Trial& trial = begin(config);
  trial.await("busy", [&] {
    return answered(trial.submit(decision(AllModules{}, 0s, 1s)), 1s).refusal == RefusalReason::busy;
  });
  EXPECT_TRUE(poll_status(trial).leader);
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  carry_out(ReleaseRun{RunNumber{1}, trial.ledger.state().lineage.position({})});
}

/// Stop and release need that room, however long nobody comes.
TEST_P(Scenario, ARunLeftOpenOnFullDisksSparesTheRoomKeptForTheLog) {
  Config config = small_config();
  config.storage_quota_bytes = 8U << 20;
  Trial& trial = begin(config);
  trial.await("busy", [&] {
    return answered(trial.submit(decision(AllModules{}, 0s, 1s)), 1s).refusal == RefusalReason::busy;
  });
  const auto pages_in = [&](Duration length) {
    const size_t before = trial.ledger.pages().size();
    trial.run_for(length);
    return trial.ledger.pages().size() - before;
  };
  pages_in(10s);
  EXPECT_EQ(pages_in(2min), 0);
  carry_out(SetPhase{RunNumber{1}, RunPhase::paused});
  EXPECT_LE(pages_in(10s), 1);
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  carry_out(ReleaseRun{RunNumber{1}, trial.ledger.state().lineage.position({})});
}

}  // namespace
}  // namespace pluck::sim

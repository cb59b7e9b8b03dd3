// Folders, leaders and clients from another cluster or another history, and what a release may delete.
#include "log/reserve.h"
#include "sim/elsewhere.h"
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

constexpr RunNumber first_run{1};
constexpr StorageId third{2};

Folders back_up(Trial& trial) {
  Folders folders;
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    folders.push_back(trial.cluster.disk(StorageId{node.index}).files);
  }
  return folders;
}

Elsewhere another_cluster(Trial& trial) {
  return run_elsewhere(trial.config, trial.loop.random().next());
}

Elsewhere another_history(Trial& trial) {
  return run_elsewhere(trial.config, trial.loop.random().next(), back_up(trial));
}

ReleaseRun release_of(const Trial& trial, RunNumber run) {
  const PageHeader& head = trial.ledger.pages().back().header;
  return {run, head.state.lineage.position({head.epoch, head.number})};
}

size_t files_of_first_run(Trial& trial) {
  size_t count = 0;
  for (const SimDisk::Files& folder : back_up(trial)) {
    count += std::ranges::count_if(folder, [](const auto& file) { return file.first.starts_with("run1-"); });
  }
  return count;
}

/// The answer to a command that the checkers are not told of.
Result<> outcome_of(Trial& trial, Action action) {
  std::optional<Result<>> outcome;
  trial.console.command(std::move(action), [&](Result<> given) { outcome = std::move(given); });
  PLUCK_CHECK(trial.loop.run_until([&] { return outcome.has_value(); }));
  return *outcome;
}

TEST_P(Scenario, AnotherClustersFolderDeletesNothingAndIsLeftAsItWas) {
  Trial& trial = begin();
  const Workload workload(trial, {});
  trial.run_for(500ms);
  trial.faults.misplace_folder(third, another_cluster(trial).folders[third.value], 1h);
  trial.run_for(3s);
  trial.faults.knock_out(trial.leader(), 1s);
  trial.run_for(3s);
}

TEST_P(Scenario, AFolderThatNoLeaderReachesTakesNoPacks) {
  Trial& trial = begin();
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.cut(node.id, trial.node(Role::storage, third.value).id, 1h);
  }
  trial.faults.misplace_folder(third, another_cluster(trial).folders[third.value], 1h);
  const Workload workload(trial, {});
  trial.run_for(3s);
}

/// The start waits until an operator has chosen the first node's history. No record is lost by that.
void expect_a_choice(Trial& trial) {
  Salvager salvager(trial);
  trial.run_for(200ms);
  EXPECT_TRUE(salvager.await_verdict());
  EXPECT_THAT(salvager.plan().obstacle.value_or(""), testing::HasSubstr("--from"));
  trial.run_for(2s);
  EXPECT_EQ(trial.office().epoch, Epoch{0});
  const size_t pages = trial.ledger.pages().size();
  const BlobId last = trial.ledger.pages().back().ref.id;
  salvager.salvage({SalvageChoice::Kind::from, StorageId{0}});
  EXPECT_EQ(trial.ledger.pages().at(pages - 1).ref.id, last);
}

/// The run numbers after a salvage must be reserved on three nodes.
void go_on_with_three(Trial& trial) {
  trial.faults.heal();
  trial.await("the next run", [&] {
    if (trial.answers.open_commands() == 0) {
      trial.command(StartRun{next_run(trial.ledger.state())});
    }
    return trial.ledger.state().phase == RunPhase::running;
  });
}

TEST_P(Scenario, AnotherClustersFolderIsGivenUpOnceAndTheRunGoesOn) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  trial.run_for(100ms);
  trial.faults.misplace_folder(third, another_cluster(trial).folders[third.value], 1h);
  lose_trigger_nodes_and_etcd();
  expect_a_choice(trial);
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, 1s)), 4s).complete, true);
  // Its epochs are higher than this history's.
  lose_trigger_nodes_and_etcd();
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, 1s)), 4s).complete, true);
}

TEST_P(Scenario, AFolderFromElsewhereIsGivenUpUnderTheLeaderAndIsNotTakenForTheEndOfTheLog) {
  Trial& trial = begin();
  Salvager salvager(trial);
  answered(trial.submit(decision()));
  for (const auto elsewhere : {another_cluster, another_history}) {
    const SimDisk::Files folder = elsewhere(trial).folders[third.value];
    carry_out(RollRun{trial.ledger.state().run + 1});
    trial.run_for(100ms);
    trial.faults.misplace_folder(third, folder, 7s);
    trial.run_for(1500ms);
    EXPECT_THAT(salvager.plan().given_up,
                testing::ElementsAre(testing::StartsWith("the folder of storage-2")));
    salvager.salvage();
    lose_trigger_nodes_and_etcd();
    EXPECT_EQ(answered(trial.submit(decision(AllModules{}, 1s)), 4s).complete, true);
    trial.run_for(10s);
  }
}

/// The other history began with a copy that was made in the run, and this one has only gone on taking data.
TEST_P(Scenario, FoldersThatWentOnInTheSameRunStopACopyThatWasStartedElsewhere) {
  Trial& trial = begin();
  const SimDisk::Files folder = another_history(trial).folders[third.value];
  answered(trial.submit(decision()));
  trial.run_for(7s);
  trial.faults.misplace_folder(third, folder, 1h);
  lose_trigger_nodes_and_etcd();
  expect_a_choice(trial);
  go_on_with_three(trial);
}

/// The stamps are still from before the copy.
TEST_P(Scenario, PagesAloneStopACopyThatWasStartedElsewhere) {
  Trial& trial = begin();
  const SimDisk::Files folder = another_history(trial).folders[third.value];
  answered(trial.submit(decision()));
  trial.run_for(100ms);
  trial.faults.misplace_folder(third, folder, 1h);
  start_cold(trial);
  trial.cluster.lose_notes();
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.cluster.bookmark(StorageId{node.index}).reset();
  }
  expect_a_choice(trial);
  go_on_with_three(trial);
}

TEST_P(Scenario, BesideAnotherClustersFolderNoLeaderStarts) {
  Trial& trial = begin(small_config({.storage = 2}));
  answered(trial.submit(decision()));
  trial.faults.misplace_folder(StorageId{0}, another_cluster(trial).folders[0], 1h);
  lose_trigger_nodes_and_etcd();
  trial.run_for(5s);
  EXPECT_EQ(trial.office().epoch, Epoch{0});
  EXPECT_THAT(Salvager(trial).plan({SalvageChoice::Kind::from, StorageId{1}}).obstacle.value_or(""),
              testing::HasSubstr("empty the folder of storage-0"));
}

TEST_P(Scenario, TheOrdersOfALeaderFromElsewhereAreNotObeyed) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  for (const auto elsewhere : {another_cluster, another_history}) {
    const StorageOrders orders = elsewhere(trial).orders;
    carry_out(RollRun{trial.ledger.state().run + 1});
    trial.run_for(100ms);
    SimWorld& world = trial.cluster.network.start(trial.cluster.network.add_client("late leader"));
    const std::unique_ptr<BlobStore> blobs = BlobStore::create(world, trial.config);
    blobs->announce(orders);
    world.run(*blobs);
    trial.run_for(2s);
    world.crash();
  }
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
}

TEST_P(Scenario, AReleaseThatWasVerifiedElsewhereIsRefused) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  carry_out(RollRun{first_run + 1});
  EXPECT_FALSE(outcome_of(trial, ReleaseRun{first_run, another_cluster(trial).orders.position()}));
  EXPECT_FALSE(outcome_of(trial, ReleaseRun{first_run, another_history(trial).orders.position()}));

  // As if the folders had been restored from before the head that the client read.
  ReleaseRun ahead = release_of(trial, first_run);
  ahead.verified_at.place.page = ahead.verified_at.place.page + 1000;
  lose_trigger_nodes_and_etcd();
  EXPECT_FALSE(outcome_of(trial, ahead));
  EXPECT_TRUE(trial.ledger.state().released.empty());
}

TEST_P(Scenario, AnOpenRunIsNotReleased) {
  Trial& trial = begin();
  EXPECT_FALSE(outcome_of(trial, release_of(trial, first_run)));
}

TEST_P(Scenario, AReleaseOutlastsARestartAndReachesANodeThatWasDown) {
  Trial& trial = begin();
  for (int count = 0; count < 10; ++count) {
    answered(trial.submit(decision()));
  }
  carry_out(RollRun{first_run + 1});
  const ReleaseRun release = release_of(trial, first_run);
  lose_trigger_nodes_and_etcd();
  answered(trial.submit(decision(AllModules{}, 1s)));
  trial.faults.crash(trial.node(Role::storage, third.value), 2s);
  EXPECT_TRUE(outcome_of(trial, release));
  trial.run_for(1s);
  EXPECT_GT(files_of_first_run(trial), 0);
  trial.run_for(3s);
  EXPECT_EQ(files_of_first_run(trial), 0);
}

TEST_P(Scenario, AReleaseThatIsNeverCommittedDeletesNothing) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  carry_out(RollRun{first_run + 1});
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.trouble_disk(StorageId{node.index}, Faults::DiskTrouble::hung, 500ms);
  }
  trial.console.command(release_of(trial, first_run), [](const Result<>& /*result*/) {});
  trial.run_for(400ms);
  trial.console.restart();
  trial.faults.crash(trial.leader(), 2s);
  trial.run_for(3s);
  EXPECT_TRUE(trial.ledger.state().released.empty());
}

}  // namespace
}  // namespace pluck::sim

// Losses of the log's end that only bookmarks and notes show, and folders that are replaced on purpose.
#include "log/reserve.h"
#include "sim/elsewhere.h"
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::HasSubstr;

constexpr StorageId first{0};
constexpr StorageId second{1};
constexpr StorageId third{2};
/// Longer than a bookmark lags behind the pages, and shorter than an open run goes without one.
constexpr Duration bookmark_lag = 300ms;

class Bookmarked : public Scenario {
 protected:
  void start(Config config = small_config()) {
    trial = &begin(std::move(config));
    loss.emplace(*trial).allow_lost_disks();
    salvager.emplace(*trial);
    answered(trial->submit(decision()));
    trial->run_for(100ms);
  }
  void TearDown() override {
    if (loss) {
      loss->settle();
      EXPECT_THAT(trial->findings.all(), testing::IsEmpty());
    }
  }

  void go_down() {
    carry_out(MarkCleanEnd{});
    carry_out(MarkCleanEnd{});
    trial->run_for(50ms);
  }
  void back_up() {
    for (const StorageId node : {first, second, third}) {
      trial->faults.snapshot_disk(node);
    }
  }
  void restore(std::initializer_list<StorageId> nodes) {
    for (const StorageId node : nodes) {
      trial->faults.note_repaired();
      trial->faults.lose_disk(node, Faults::DiskLoss::rolled_back, 100ms);
    }
    for (Sender& sender : trial->senders) {
      sender.restart();
    }
  }
  void set_read_only(std::initializer_list<StorageId> nodes, bool is_read_only) {
    for (const StorageId node : nodes) {
      trial->cluster.disk(node).conditions.read_only = is_read_only;
    }
  }
  void roll_run() {
    carry_out(RollRun{trial->ledger.state().run + 1});
    trial->run_for(50ms);
  }
  /// Empty if a trigger node leads.
  std::string doubt_at_cold_start() {
    start_cold(*trial);
    trial->run_for(200ms);
    return salvager->await_verdict().value_or(UnknownEnd{}).cause;
  }

  Trial* trial = nullptr;
  std::optional<Loss> loss;
  std::optional<Salvager> salvager;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Bookmarked, testing::Range<uint64_t>(1, 4),
                         testing::PrintToStringParamName());

TEST_P(Bookmarked, OldFoldersAfterACrashWaitForAnOperator) {
  start();
  back_up();
  go_down();
  roll_run();
  restore({first, second, third});
  trial->cluster.bookmark(first).reset();
  trial->cluster.bookmark(second).reset();
  trial->cluster.lose_notes();
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("it had reached page"));
  trial->run_for(10s);
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("it had reached page"));
  salvager->salvage();
}

TEST_P(Bookmarked, OldFoldersBesideAnEmptyOneAreNoRestore) {
  start();
  back_up();
  roll_run();
  go_down();
  restore({first, second});
  wipe_disks(*trial, {third}, Bookmarks::kept);
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("storage-0 has lost its newest pages"));
  salvager->salvage();
}

TEST_P(Bookmarked, OldFoldersAreNoRestoreWithoutADown) {
  start();
  back_up();
  roll_run();
  restore({first, second, third});
  EXPECT_NE(doubt_at_cold_start(), "");
  salvager->salvage();
}

TEST_P(Bookmarked, OldFoldersAreNoRestoreIfTheRunWentOnAfterADown) {
  start();
  back_up();
  go_down();
  trial->cluster.crash(trial->node(Role::storage, third.value));
  trial->run_for(16s);
  restore({first, second, third});
  EXPECT_NE(doubt_at_cold_start(), "");
  salvager->salvage();
}

TEST_P(Bookmarked, FoldersOfAnAbandonedHistoryAreNoRestoreWithoutADown) {
  start();
  Folders copy;
  for (const StorageId node : {first, second, third}) {
    copy.push_back(trial->cluster.disk(node).files);
  }
  const Folders abandoned = run_elsewhere(trial->config, trial->loop.random().next(), copy).folders;
  roll_run();
  loss.reset();
  for (const StorageId node : {first, second, third}) {
    trial->cluster.crash(trial->node(Role::storage, node.value));
    trial->cluster.disk(node).roll_back(abandoned[node.value]);
    trial->cluster.start(trial->node(Role::storage, node.value));
  }
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("is of another history"));
}

TEST_P(Bookmarked, FoldersThatAreAllRestoredAfterADownGoOnAtAnOperatorsWord) {
  start();
  back_up();
  roll_run();
  go_down();
  restore({first, second, third});
  EXPECT_NE(doubt_at_cold_start(), "");
  salvager->salvage();
  EXPECT_EQ(trial->ledger.state().run, RunNumber{1});
  EXPECT_EQ(doubt_at_cold_start(), "");
}

TEST_P(Bookmarked, OneNoteIsEnoughAgainstAllStorageHosts) {
  start();
  back_up();
  const auto notes = trial->cluster.notes;
  answered(trial->submit(decision()));
  carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, true});
  trial->run_for(50ms);
  restore({first, second, third});
  const Node& late = trial->node(Role::builder, 0);
  for (auto& [host, note] : trial->cluster.notes) {
    note = host == late.host ? note : notes.at(host);
  }
  for (const StorageId node : {first, second, third}) {
    trial->cluster.bookmark(node).reset();
  }
  trial->faults.power_off(late.host, 5s);
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("the note of host builder-0"));
  salvager->salvage();
  EXPECT_TRUE(trial->ledger.state().excluded.contains(LinkId{0}));
}

TEST_P(Bookmarked, ASilentHostHoldsUpAStartForTenSeconds) {
  start();
  trial->faults.power_off(trial->node(Role::builder, 0).host, 1h);
  const Duration since = trial->loop.elapsed();
  EXPECT_EQ(doubt_at_cold_start(), "");
  EXPECT_LT(trial->loop.elapsed() - since, 12s);
}

Bookmark foreign_bookmark() {
  return {.lineage = {ClusterId{1}, {{EraId{1}}}}, .committed = {Epoch{9}, PageNumber{9}}};
}

TEST_P(Bookmarked, ABookmarkOfAnotherClusterIsGivenUpAndTheRunGoesOn) {
  start();
  trial->cluster.crash(trial->node(Role::storage, third.value));
  trial->cluster.bookmark(third) = foreign_bookmark();
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("the bookmark of storage-2 is of another cluster"));
  salvager->salvage();
  EXPECT_EQ(trial->ledger.state().phase, RunPhase::running);
  EXPECT_EQ(doubt_at_cold_start(), "");
}

TEST_P(Bookmarked, LateWitnessesStayAsTheyAreAndDeleteNothingUntilTheyAreGivenUp) {
  start();
  const auto has_first_run = [this] {
    return std::ranges::any_of(trial->cluster.disk(third).files,
                               [](const auto& file) { return file.first.starts_with("run1-"); });
  };
  for (int count = 0; count < 20 && !has_first_run(); ++count) {
    answered(trial->submit(decision()));
  }
  ASSERT_TRUE(has_first_run());
  roll_run();
  const Node& node = trial->node(Role::storage, third.value);
  const HostNote foreign{{ClusterId{2}, {{EraId{2}}}}, {Epoch{9}, PageNumber{9}}};
  trial->faults.crash(node, 100ms);
  trial->cluster.bookmark(third) = foreign_bookmark();
  trial->cluster.notes[node.host] = foreign;
  carry_out(ReleaseRun{RunNumber{1}, trial->ledger.state().lineage.position({})});
  trial->run_for(3s);
  EXPECT_EQ(answered(trial->submit(decision())).complete, true);
  EXPECT_EQ(trial->cluster.notes[node.host], foreign);
  EXPECT_EQ(trial->cluster.bookmark(third).value().position(), foreign_bookmark().position());
  EXPECT_TRUE(has_first_run());
  EXPECT_EQ(salvager->plan().given_up.size(), 2U);

  const Epoch epoch = trial->office().epoch;
  salvager->salvage();
  trial->run_for(2s);
  EXPECT_EQ(trial->office().epoch, epoch);
  EXPECT_EQ(trial->ledger.state().phase, RunPhase::running);
  EXPECT_EQ(trial->cluster.notes[node.host].value().lineage, trial->ledger.state().lineage);
  EXPECT_FALSE(has_first_run());
}

TEST_P(Bookmarked, NothingIsGivenUpWhileAFileCannotBeRead) {
  start();
  for (int count = 0; count < 10; ++count) {
    answered(trial->submit(decision()));
  }
  trial->run_for(100ms);
  wipe_disks(*trial, {first, second}, Bookmarks::kept);
  const std::string name = GetParam() == 1 ? "stamp-" : "run1-";
  trial->cluster.disk(third).conditions.unreadable = name;
  EXPECT_NE(doubt_at_cold_start(), "");
  EXPECT_THAT(salvager->plan().obstacle.value_or(""), HasSubstr(name));
  SalvageCommand insisting(trial->cluster.network, trial->config);
  insisting.ask({}, true);
  trial->run_for(15s);
  EXPECT_FALSE(insisting.one_leads());
  insisting.ask();
  trial->cluster.disk(third).conditions = {};
  salvager->salvage();
}

TEST_P(Bookmarked, ACleanEndOnANodeThatStayedAwayHidesNoLaterRecord) {
  start();
  go_down();
  trial->cluster.crash(trial->node(Role::storage, third.value));
  answered(trial->submit(decision()));
  trial->run_for(bookmark_lag);
  wipe_disks(*trial, {first, second}, Bookmarks::kept);
  EXPECT_NE(doubt_at_cold_start(), "");
  salvager->salvage();
}

/// The end lasts through that page, so no orders tell of it.
TEST_P(Bookmarked, ACleanEndOnANodeThatStayedAwayHidesNoLaterCommand) {
  start();
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  go_down();
  trial->cluster.crash(trial->node(Role::storage, third.value));
  carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, true});
  trial->run_for(bookmark_lag);
  wipe_disks(*trial, {first, second}, Bookmarks::kept);
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("storage-0 is empty"));
  salvager->salvage();
}

TEST_P(Bookmarked, FoldersThatAreEmptiedUnderRunningNodesAreNoWitnesses) {
  start();
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial->run_for(100ms);
  trial->cluster.crash(trial->node(Role::storage, third.value));
  carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, true});
  for (const Node& node : trial->config.nodes_of(Role::trigger)) {
    trial->cluster.crash(node);
  }
  for (const StorageId node : {first, second}) {
    trial->faults.note_repaired();
    trial->faults.lose_disk(node, Faults::DiskLoss::wiped, std::nullopt);
  }
  trial->run_for(3s);
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("has lost its newest pages"));
  salvager->salvage();
}

TEST_P(Bookmarked, ADamagedLastPageOnTwoNodesIsNotTakenForATornWrite) {
  start(small_config({.storage = 2}));
  answered(trial->submit(decision()));
  trial->run_for(bookmark_lag);
  loss->lose_page(trial->ledger.pages().back().header.number);
  loss.emplace(*trial).allow_lost_disks();  // The page's number will be used again.
  for (Sender& sender : trial->senders) {
    sender.restart();
  }
  EXPECT_NE(doubt_at_cold_start(), "");
  salvager->salvage();
}

TEST_P(Bookmarked, ALastPageThatRotsAfterAPowerCutIsNotTakenForATornWrite) {
  start(small_config({.storage = 2}));
  answered(trial->submit(decision()));
  cut_power_and_rot(*trial, 1);
  trial->run_for(200ms);
  EXPECT_THAT(salvager->await_verdict().value_or(UnknownEnd{}).cause, HasSubstr("has lost its newest pages"));
  salvager->salvage();
}

TEST_P(Bookmarked, ASalvageThatLosesNoPageSavesWhatWasAcceptedEvenIfItsFirstLeaderDies) {
  start();
  const Decision unsaved = decision(AllModules{}, 200ms);
  accepted(trial->submit(unsaved));
  trial->run_for(50ms);
  wipe_disks(*trial, {first, second}, Bookmarks::kept);
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("storage-0 is empty"));
  trial->run_for(500ms);
  trial->faults.ambush(PutBlob::kind, [this](NodeId from, NodeId /*to*/) {
    trial->faults.crash(trial->config.node(from), 3s);
  });
  salvager->salvage();
  EXPECT_TRUE(answered(trial->submit(unsaved)).complete.has_value());
  const LoggedTrigger* logged = trial->ledger.find(unsaved);
  ASSERT_TRUE(logged != nullptr && logged->saved_in);
  const PageNumber saved_in = *logged->saved_in;
  EXPECT_EQ(trial->ledger.pages().at(saved_in.value - 2).header.state.phase, RunPhase::stopping);
}

TEST_P(Bookmarked, ASalvageMakesNoRecordThatALostPageHad) {
  start();
  const Decision saved = decision(AllModules{}, 200ms);
  const Attempt& attempt = accepted(trial->submit(saved));
  trial->run_for(50ms);
  trial->cluster.crash(trial->node(Role::storage, third.value));
  answered(attempt);
  wipe_disks(*trial, {first, second}, Bookmarks::kept);
  EXPECT_NE(doubt_at_cold_start(), "");
  salvager->salvage();
  EXPECT_TRUE(answered(trial->submit(saved)).is_unknown);
}

TEST_P(Bookmarked, ARestoreThatMissesOneFolderWaitsForAnOperator) {
  start();
  back_up();
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  go_down();
  restore({first, second});
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("restore every folder"));
  EXPECT_THAT(salvager->plan().obstacle.value_or(""), HasSubstr("--from storage-2 for the later"));
  salvager->salvage({SalvageChoice::Kind::from, third});
}

TEST_P(Bookmarked, ARestoreThatMissesOneFolderNeedsAChoiceAfterACrashToo) {
  start();
  back_up();
  roll_run();
  restore({first, second});
  EXPECT_NE(doubt_at_cold_start(), "");
  SalvageCommand other_operator(trial->cluster.network, trial->config);
  other_operator.ask({SalvageChoice::Kind::empty});
  EXPECT_THAT(salvager->plan().obstacle.value_or(""), HasSubstr("--from storage-0 for the folders"));
  salvager->salvage({SalvageChoice::Kind::from, third});
}

TEST_P(Bookmarked, ASalvageFromRestoredFoldersGivesUpOnlyTheLaterOne) {
  start();
  trial->faults.snapshot_disk(first);
  roll_run();
  trial->faults.snapshot_disk(second);
  roll_run();
  trial->run_for(bookmark_lag);
  restore({first, second});
  EXPECT_NE(doubt_at_cold_start(), "");
  EXPECT_THAT(salvager->plan({SalvageChoice::Kind::from, first}).refused, testing::ElementsAre(third));
  salvager->salvage({SalvageChoice::Kind::from, third});
}

TEST_P(Bookmarked, FoldersThatCouldNotBeStampedInANewEraHaveNotGoneBack) {
  start(small_config({.storage = 4}));
  trial->run_for(bookmark_lag);
  set_read_only({first, second}, true);
  EXPECT_EQ(doubt_at_cold_start(), "");
  trial->run_for(bookmark_lag);
  set_read_only({first, second}, false);
  EXPECT_EQ(doubt_at_cold_start(), "");
}

TEST_P(Bookmarked, OldFoldersAreNoticedThoughTheyCouldNotBeStampedInANewEra) {
  start(small_config({.storage = 4}));
  back_up();
  roll_run();
  trial->run_for(bookmark_lag);
  set_read_only({first, second}, true);
  EXPECT_EQ(doubt_at_cold_start(), "");
  carry_out(SetPhase{RunNumber{2}, RunPhase::stopped});
  trial->run_for(bookmark_lag);
  set_read_only({first, second}, false);
  restore({first, second});
  EXPECT_NE(doubt_at_cold_start(), "");
  salvager->salvage({SalvageChoice::Kind::from, third});
}

TEST_P(Bookmarked, ASalvageWithNoPageSkipsTheNumbersThatWereUsed) {
  start();
  for (uint32_t run = 2; run <= reserved_runs + 5; ++run) {
    carry_out(RollRun{RunNumber{run}});
  }
  trial->run_for(50ms);
  const ClusterId cluster = trial->ledger.state().lineage.cluster;
  wipe_disks(*trial, {first, second, third}, Bookmarks::kept);
  EXPECT_THAT(doubt_at_cold_start(), HasSubstr("no storage node has a page"));
  salvager->salvage();
  EXPECT_EQ(trial->ledger.state().lineage.cluster, cluster);
  EXPECT_GT(next_run(trial->ledger.state()), RunNumber{reserved_runs + 5});
}

}  // namespace
}  // namespace pluck::sim

// Two lost disks, and the end of the log that may have gone with them.
#include <gtest/gtest-spi.h>

#include "log/reserve.h"
#include "sim/archiving.h"
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"
#include "storage/segment_format.h"

namespace pluck::sim {
namespace {

using testing::HasSubstr;

constexpr StorageId first{0};
constexpr StorageId second{1};
constexpr StorageId third{2};

class TwoDisks : public Scenario {
 protected:
  virtual Config configure() const { return small_config(); }
  void SetUp() override {
    trial = &begin(configure());
    loss.emplace(*trial).allow_lost_disks();
    salvager.emplace(*trial);
    answered(trial->submit(decision()));
    trial->run_for(100ms);
  }
  void TearDown() override {
    loss->settle();
    EXPECT_THAT(trial->findings.all(), testing::IsEmpty());
  }

  void mark_clean_end() {
    carry_out(MarkCleanEnd{});
    carry_out(MarkCleanEnd{});
    EXPECT_EQ(trial->ledger.state().ending, LogEnding::clean);
  }
  /// The third node misses a record and the start of a run.
  void go_on_without_the_third() {
    trial->cluster.crash(trial->node(Role::storage, third.value));
    answered(trial->submit(decision()));
    carry_out(RollRun{trial->ledger.state().run + 1});
  }
  std::optional<UnknownEnd> lose_two_and_start_cold() {
    wipe_disks(*trial, {first, second});
    start_cold(*trial);
    trial->run_for(200ms);
    return salvager->await_verdict();
  }

  Trial* trial = nullptr;
  std::optional<Loss> loss;
  std::optional<Salvager> salvager;
};

INSTANTIATE_TEST_SUITE_P(Seeds, TwoDisks, testing::Range<uint64_t>(1, 4), testing::PrintToStringParamName());

TEST_P(TwoDisks, CostNoPageAndNeedNoOperatorAfterACleanEnd) {
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  mark_clean_end();
  EXPECT_FALSE(lose_two_and_start_cold());
  loss->settle();
  EXPECT_TRUE(loss->named().at(RunNumber{1}).records.empty());
  EXPECT_EQ(trial->ledger.state().run, RunNumber{2});
}

TEST_P(TwoDisks, ACleanEndIsTakenBackOnThreeNodes) {
  mark_clean_end();
  trial->faults.trouble_disk(third, Faults::DiskTrouble::slow, 1s);
  trial->cluster.disk(third).conditions.delay = 300ms;
  carry_out(RollRun{RunNumber{2}});
  trial->faults.power_off(trial->node(Role::storage, third.value).host, 100ms);
  trial->cluster.bookmark(third).reset();  // It would tell of the later pages by itself.
  EXPECT_TRUE(lose_two_and_start_cold());
  salvager->salvage();
}

TEST_P(TwoDisks, ACleanEndIsOverOnceAnotherEpochHasOpened) {
  mark_clean_end();
  const Epoch ended = trial->office().epoch;
  const BlobRef end = trial->office().head.value();
  start_cold(*trial);
  trial->loop.run_until([&] { return trial->office().epoch > ended && trial->office().head->id != end.id; });
  go_on_without_the_third();
  EXPECT_TRUE(lose_two_and_start_cold());
  salvager->salvage();
}

TEST_P(TwoDisks, AnUncommittedPageThatIsSalvagedGetsItsSecondCopy) {
  for (const StorageId node : {first, second}) {
    trial->faults.trouble_disk(node, Faults::DiskTrouble::hung, 500ms);
  }
  trial->submit(decision());
  trial->run_for(450ms);
  EXPECT_TRUE(lose_two_and_start_cold());
  salvager->salvage();
  EXPECT_THAT(trial->ledger.salvaged_pages(), testing::Not(testing::IsEmpty()));
}

TEST_P(TwoDisks, ALostTailWaitsForAnOperatorAndItsNumbersAreSkipped) {
  const Attempt& unsaved = accepted(trial->submit(decision(AllModules{}, 200ms)));
  trial->run_for(50ms);
  go_on_without_the_third();
  EXPECT_THAT(lose_two_and_start_cold().value_or(UnknownEnd{}).cause, HasSubstr("storage-1 is empty"));
  trial->run_for(10s);
  start_cold(*trial);
  trial->run_for(200ms);
  EXPECT_TRUE(salvager->await_verdict());
  salvager->salvage();
  EXPECT_GT(trial->office().epoch.value, reserved_epochs);
  EXPECT_TRUE(answered(trial->submit(unsaved.decision)).is_unknown);
}

TEST_P(TwoDisks, NoLeaderRefusesOrRenumbersWhatALostTailHadAccepted) {
  trial->cluster.crash(trial->node(Role::storage, third.value));
  const Decision saved = answered(trial->submit(decision())).decision;
  const Attempt& ahead = accepted(trial->submit(decision(module(0), 9s)));
  EXPECT_TRUE(lose_two_and_start_cold());
  salvager->salvage();
  EXPECT_TRUE(answered(trial->submit(saved)).is_unknown);
  EXPECT_TRUE(answered(trial->submit(ahead.decision)).is_unknown);
  EXPECT_EQ(answered(trial->submit(decision())).refusal, RefusalReason::no_run);

  carry_out(StartRun{next_run(trial->ledger.state())});
  Decision in_the_buffer = decision();
  in_the_buffer.t = trial->ledger.state().salvaged_at.value() - 1ms;
  EXPECT_TRUE(answered(trial->submit(in_the_buffer)).is_unknown);
  EXPECT_EQ(answered(trial->submit(decision())).complete, true);

  trial->faults.crash(trial->leader(), 1s);
  trial->run_for(20s);
  EXPECT_TRUE(answered(trial->submit(saved)).is_unknown);
  EXPECT_TRUE(answered(trial->submit(ahead.decision)).is_unknown);
  EXPECT_EQ(answered(trial->submit(decision(module(0), -5s))).refusal, RefusalReason::too_late);
}

TEST_P(TwoDisks, ASalvageOutlivesItsFirstLeader) {
  go_on_without_the_third();
  EXPECT_TRUE(lose_two_and_start_cold());
  trial->faults.ambush(PutBlob::kind, [this](NodeId from, NodeId /*to*/) {
    trial->faults.crash(trial->config.node(from), 3s);
  });
  salvager->salvage();
}

TEST_P(TwoDisks, ThatAreRolledBackAreNoticedByWhatTheThirdHas) {
  trial->faults.snapshot_disk(first);
  trial->faults.snapshot_disk(second);
  const size_t old_pages = trial->ledger.pages().size();
  // The catalog has just been folded at a multiple of 8, and may then name only one of the two.
  while (trial->ledger.pages().size() < old_pages + 16 || trial->ledger.pages().size() % 8 < 6) {
    carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, false});
  }
  trial->run_for(20ms);
  go_on_without_the_third();
  for (const StorageId node : {first, second}) {
    trial->faults.note_repaired();
    trial->faults.lose_disk(node, Faults::DiskLoss::rolled_back, 100ms);
    trial->cluster.bookmark(node).reset();
  }
  trial->cluster.lose_notes();
  start_cold(*trial);
  trial->run_for(200ms);
  EXPECT_THAT(salvager->await_verdict().value_or(UnknownEnd{}).cause, HasSubstr("lost its newest pages"));
  salvager->salvage();
}

TEST_P(TwoDisks, ThatTakeTheHeadWithThemLeaveEtcdToASalvage) {
  go_on_without_the_third();
  wipe_disks(*trial, {first, second});
  trial->cluster.start(trial->node(Role::storage, third.value));
  for (const Node& node : trial->config.nodes_of(Role::trigger)) {
    trial->faults.crash(node, 50ms);
  }
  trial->run_for(200ms);
  EXPECT_TRUE(salvager->await_verdict());
  salvager->salvage();
}

TEST_P(TwoDisks, UnderAnIdleLeaderAreStampedOnlyBehindANewPage) {
  go_on_without_the_third();
  carry_out(SetPhase{RunNumber{2}, RunPhase::stopped});
  trial->run_for(100ms);
  const size_t pages = trial->ledger.pages().size();
  wipe_disks(*trial, {first, second});
  trial->cluster.start(trial->node(Role::storage, third.value));
  trial->run_for(2s);
  EXPECT_GT(trial->ledger.pages().size(), pages);
  start_cold(*trial);
  trial->run_for(200ms);
  EXPECT_FALSE(salvager->await_verdict());
}

TEST_P(TwoDisks, NoRunNumberIsUsedThatTheThirdNodeHasNotReserved) {
  trial->cluster.crash(trial->node(Role::storage, third.value));
  for (uint32_t run = 2; run <= reserved_runs + 5; ++run) {
    trial->command(RollRun{RunNumber{run}});
  }
  trial->await("the rolls", [this] { return trial->answers.open_commands() == 0; });
  EXPECT_EQ(trial->ledger.state().run, RunNumber{1 + reserved_runs});
  EXPECT_TRUE(lose_two_and_start_cold());
  salvager->salvage();
}

TEST_P(TwoDisks, TheFirstStartAfterTheThirdNodeIsBackGetsItsNumber) {
  const RunNumber last{1 + reserved_runs};
  trial->faults.crash(trial->node(Role::storage, third.value), 1h);
  for (RunNumber run{2}; run <= last; ++run) {
    trial->command(RollRun{run});
  }
  carry_out(SetPhase{last, RunPhase::stopped});
  trial->run_for(2s);
  trial->faults.heal();
  carry_out(StartRun{last + 1});
  EXPECT_EQ(trial->ledger.state().run, last + 1);
}

class TwoDisksAndAnArchive : public TwoDisks {
  Config configure() const override { return with_archive(small_config(), 1s); }
};

INSTANTIATE_TEST_SUITE_P(Seeds, TwoDisksAndAnArchive, testing::Values(1), testing::PrintToStringParamName());

/// A lost disk may turn up with the pages that name them, so only an operator's `release` deletes them.
TEST_P(TwoDisksAndAnArchive, ThePacksOfARunThatASalvageGaveUpStay) {
  const RunNumber given_up{2};
  const auto has_its_packs = [&] {
    return std::ranges::any_of(trial->cluster.disk(third).files, [&](const auto& file) {
      const std::optional<SegmentName> name = SegmentName::parse(file.first);
      return name && name->run == given_up;
    });
  };
  // The third node gets packs, and no page.
  const auto tap = trial->cluster.network.tap;
  trial->cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    dispatch<PutBlob>(Message(messages.front()), [&](const PutBlob& put) {
      if (put.label.kind != BlobKind::pack && to == trial->node(Role::storage, third.value).id) {
        messages.clear();
      }
    });
  };
  carry_out(RollRun{given_up});
  trial->await("a pack on the third node",
               [&] { return answered(trial->submit(decision())).complete && has_its_packs(); });
  EXPECT_TRUE(lose_two_and_start_cold());
  trial->cluster.network.tap = tap;
  salvager->salvage();
  trial->run_for(1s);
  ASSERT_TRUE(trial->ledger.state().skipped.contains(given_up));
  carry_out(StartRun{next_run(trial->ledger.state())});
  trial->run_for(30s);
  EXPECT_TRUE(has_its_packs());
}

}  // namespace
}  // namespace pluck::sim

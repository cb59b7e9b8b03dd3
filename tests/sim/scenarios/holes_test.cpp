// Pages and packs that have no copy left, and pages whose copies are only away.
#include "sim/loss.h"
#include "sim/scenarios/scenario.h"
#include "trigger/model/key_index.h"

namespace pluck::sim {
namespace {

class Holes : public Scenario {
 protected:
  Trial& begin_with_losses() {
    Trial& trial = begin();
    loss.emplace(trial);
    trial_ = &trial;
    return trial;
  }
  /// Once, so that a test can look at what the reader named.
  void settle() {
    if (!std::exchange(settled_, true)) {
      loss->settle();
    }
  }
  void TearDown() override {
    settle();
    EXPECT_THAT(trial_->findings.all(), testing::IsEmpty());
  }

  /// Leaves some pages after its record, and every copy in its place.
  const Attempt& saved(const Decision& one) {
    const Attempt& attempt = answered(trial_->submit(one));
    trial_->run_for(3s);
    return attempt;
  }
  void restart_trigger_nodes() {
    for (const Node& node : trial_->config.nodes_of(Role::trigger)) {
      trial_->faults.crash(node, 50ms);
    }
  }
  void write_pages_until(uint64_t number) {
    while (trial_->ledger.pages().size() < number && trial_->findings.all().empty()) {
      answered(trial_->submit(decision(module(0))));
    }
  }
  RangeSet<uint64_t> named_records() {
    settle();
    return loss->named().at(RunNumber{1}).records;
  }
  static RangeSet<uint64_t> only(const Attempt& attempt) {
    return {{{number_of(*attempt.trigger), number_of(*attempt.trigger) + 1}}};
  }

  std::optional<Loss> loss;

 private:
  Trial* trial_ = nullptr;
  bool settled_ = false;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Holes, testing::Range<uint64_t>(1, 4), testing::PrintToStringParamName());

TEST_P(Holes, ATriggerWhoseRecordIsLostIsNotSavedAgain) {
  Trial& trial = begin_with_losses();
  const Attempt& slow = accepted(trial.submit(decision(module(1), 9s)));
  const Attempt& first = saved(decision(module(0), 100ms));
  loss->lose_page(*loss->pages_of(*first.trigger).saved);
  restart_trigger_nodes();
  EXPECT_TRUE(answered(trial.submit(first.decision)).is_unknown);
  EXPECT_EQ(answered(slow).complete, true);
  EXPECT_EQ(named_records(), only(first));
}

TEST_P(Holes, ARecentDecisionThatWasInAHoleIsNotAcceptedAgain) {
  Trial& trial = begin_with_losses();
  const Attempt& first = accepted(trial.submit(decision(module(0), 8s)));
  trial.run_for(3s);
  loss->lose_page(loss->pages_of(*first.trigger).accepted);
  restart_trigger_nodes();
  EXPECT_TRUE(answered(first).is_unknown);
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
  EXPECT_EQ(named_records(), only(first));
}

TEST_P(Holes, ARunThatWaitsForALostTriggerStopsAndStaysStopped) {
  Trial& trial = begin_with_losses();
  const Attempt& first = accepted(trial.submit(decision(module(0), 9s)));
  trial.command(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(3s);
  loss->lose_page(loss->pages_of(*first.trigger).accepted);
  // One standby has read the page, and is frozen until the others have given the trigger up.
  const Node& witness = trial.node(Role::trigger, (trial.leader().index + 1) % 3);
  trial.faults.pause(witness.id, 3s);
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    if (node.id != witness.id) {
      trial.faults.crash(node, 50ms);
    }
  }
  trial.await("the stop", [&] { return trial.answers.open_commands() == 0; }, 2900ms);
  trial.run_for(3s);
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    if (node.id != witness.id) {
      trial.faults.crash(node, 10s);
    }
  }
  trial.run_for(10s);
  EXPECT_FALSE(trial.ledger.find(*first.trigger)->saved_at);
}

TEST_P(Holes, ARunGoesOnWithoutThePageThatStartedIt) {
  Trial& trial = begin_with_losses();
  write_pages_until(40);
  loss->lose_page(trial.ledger.state().run_page);
  lose_trigger_nodes_and_etcd();
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, 3s))).complete, true);
  EXPECT_THAT(named_records().ranges, testing::IsEmpty());
  EXPECT_FALSE(loss->named().at(RunNumber{1}).settings);
}

TEST_P(Holes, ARunWithNoSettingsLeftIsStoppedAndStillRead) {
  Trial& trial = begin_with_losses();
  const Attempt& slow = accepted(trial.submit(decision(AllModules{}, 9s)));
  trial.run_for(3s);
  for (const LoggedPage& page : trial.ledger.pages()) {
    if (page.header.contents.accepted.contains(trigger_id(RunNumber{1}, 0))) {
      loss->lose_page(page.header.number);
    }
  }
  restart_trigger_nodes();
  trial.await("the run to be stopped", [&] { return trial.ledger.state().phase == RunPhase::stopped; });
  EXPECT_EQ(answered(slow).complete, true);
  settle();
  EXPECT_TRUE(loss->named().at(RunNumber{1}).settings);
}

TEST_P(Holes, ThePagesThatADeposedLeaderLeftBehindDoNotFillAHole) {
  Trial& trial = begin_with_losses();
  write_pages_until(56);
  // Without etcd the leader goes on writing pages, which its successor replaces.
  const NodeId deposed = trial.leader().id;
  const size_t last_committed = trial.ledger.pages().size();
  trial.faults.cut_from_etcd(deposed, 5s);
  for (int count = 0; count < 20; ++count) {
    trial.submit(decision(module(0)));
    trial.run_for(20ms);
  }
  write_pages_until(80);
  trial.run_for(3s);
  for (uint64_t number = last_committed + 1; number <= 64; ++number) {
    loss->lose_page(PageNumber{number});
  }
  settle();
  const Range<PageNumber> hole{PageNumber{last_committed + 1}, PageNumber{65}};
  EXPECT_THAT(loss->named().at(RunNumber{1}).pages.ranges, testing::ElementsAre(hole));
}

TEST_P(Holes, NorDoTheyWhenTheHoleHasAllPagesOfItsSuccessor) {
  Trial& trial = begin_with_losses();
  write_pages_until(30);
  const Epoch deposed = trial.office().epoch;
  trial.faults.cut_from_etcd(trial.leader().id, 5s);
  for (int count = 0; count < 10; ++count) {
    trial.submit(decision(module(0)));
    trial.run_for(20ms);
  }
  // A swap that got no answer may have happened, so only the takeover shows which page was the last.
  trial.await("a takeover", [&] { return trial.ledger.pages().back().header.epoch > deposed; }, 10s);
  const size_t last_committed = std::ranges::count_if(
      trial.ledger.pages(), [&](const auto& page) { return page.header.epoch <= deposed; });
  write_pages_until(last_committed + 4);
  trial.faults.crash(trial.leader(), 1s);
  trial.run_for(2s);
  write_pages_until(80);
  ASSERT_GE(trial.ledger.pages().at(62).header.epoch,
            trial.ledger.pages().at(last_committed - 1).header.epoch + 2);
  trial.run_for(3s);
  for (uint64_t number = last_committed + 1; number <= 64; ++number) {
    loss->lose_page(PageNumber{number});
  }
  settle();
  const Range<PageNumber> hole{PageNumber{last_committed + 1}, PageNumber{65}};
  EXPECT_THAT(loss->named().at(RunNumber{1}).pages.ranges, testing::ElementsAre(hole));
}

TEST_P(Holes, AHoleWithAllPagesOfManyLeadersHidesNoEarlierOne) {
  Trial& trial = begin_with_losses();
  write_pages_until(8);
  const size_t last_kept = trial.ledger.pages().size();
  const auto epoch = [&] { return trial.ledger.pages().back().header.epoch; };
  for (int takeovers = 0; takeovers < 9; ++takeovers) {
    const Epoch before = epoch();
    restart_trigger_nodes();
    trial.await("a takeover", [&] { return epoch() > before; }, 20s);
  }
  ASSERT_LE(trial.ledger.pages().size(), 64);
  write_pages_until(80);
  trial.run_for(3s);
  for (uint64_t number = last_kept + 1; number <= 64; ++number) {
    loss->lose_page(PageNumber{number});
  }
  settle();
  const Range<PageNumber> hole{PageNumber{last_kept + 1}, PageNumber{65}};
  EXPECT_THAT(loss->named().at(RunNumber{1}).pages.ranges, testing::ElementsAre(hole));
}

TEST_P(Holes, TheHoldIsNotOverfilledByAStandbyThatRemembersALostPage) {
  Trial& trial = begin_with_losses();
  const Node& remembering = trial.node(Role::trigger, (trial.leader().index + 1) % 3);
  const auto crash_the_others = [&](Duration length) {
    const Epoch before = trial.office().epoch;
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      if (node.id != remembering.id) {
        trial.faults.crash(node, length);
      }
    }
    trial.await("a takeover", [&] { return trial.office().epoch > before; });
    trial.run_for(100ms);
  };
  const Duration most_of_the_hold = trial.config.hold * 3 / 4;
  accepted(trial.submit(decision(module(1), 9s)));  // So that the log is not settled beyond the page.
  const TriggerId first = accepted(trial.submit(decision(module(0), 7s, most_of_the_hold))).trigger.value();
  answered(trial.submit(decision(module(1))));
  trial.run_for(500ms);
  for (const LoggedPage& page : trial.ledger.pages()) {
    if (page.header.contents.accepted.contains(first)) {
      loss->lose_page(page.header.number);
    }
  }
  trial.faults.pause(remembering.id, 2s);
  crash_the_others(50ms);
  const Attempt& second = accepted(trial.submit(decision(module(0), 7800ms, most_of_the_hold)));
  trial.run_for(2s);
  crash_the_others(2s);
  knock_out_all(Role::builder, 6s);
  trial.run_for(6s);
  EXPECT_EQ(answered(second).complete, true);
  settle();
}

TEST_P(Holes, ALostPackCostsOnlyItsOwnSamples) {
  Trial& trial = begin_with_losses();
  const Attempt& first = answered(trial.submit(decision(module(0))));
  Decision wide = first.decision;
  wide.key = "wide";
  wide.selector = AllModules{};
  const Attempt& sharing = saved(wide);
  saved(decision());
  loss->lose_pack(trial.ledger.find(*first.trigger)->packs.front().blob);
  settle();
  Losses expected{.damaged = only(first)};
  expected.damaged.add(only(sharing));
  EXPECT_EQ(loss->named().at(RunNumber{1}), expected);
  EXPECT_EQ(loss->links_with_lost_samples(), RangeSet<LinkId>{{trial.config.detector.links_of(ModuleId{0})}});
}

TEST_P(Holes, ARecordThatLosesAPackBeforeItsCommitIsNotCalledComplete) {
  Trial& trial = begin_with_losses();
  const Attempt& attempt = accepted(trial.submit(decision(module(0), 200ms)));
  trial.faults.stop_etcd(800ms);
  trial.run_for(400ms);
  for (const auto& [id, bytes] : trial.copies.sent({BlobId{}, BlobId{UINT64_MAX, UINT64_MAX}})) {
    if (trial.copies.label_of(id).kind == BlobKind::pack) {
      loss->lose_pack({id, bytes.size(), checksum(bytes.view())});
    }
  }
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.crash(node, 50ms);
  }
  ASSERT_EQ(answered(attempt).complete, false);
  EXPECT_THAT(trial.ledger.find(*attempt.trigger)->missing, testing::IsEmpty());
  restart_trigger_nodes();
  EXPECT_EQ(answered(trial.submit(attempt.decision)).complete, false);
}

TEST_P(Scenario, APageWhoseNodesAreAwayIsNoHole) {
  Trial& trial = begin();
  const Attempt& first = answered(trial.submit(decision(module(0))));
  const Attempt& slow = accepted(trial.submit(decision(module(1), 2s)));
  trial.faults.crash(trial.node(Role::storage, 2), 4s);
  trial.run_for(1s);
  const Attempt& second = accepted(trial.submit(decision(module(1), 9s)));
  trial.run_for(2s);
  // Only the node that missed those pages is there, and the new leader hears it say no.
  trial.faults.crash(trial.node(Role::storage, 0), 12s);
  trial.faults.crash(trial.node(Role::storage, 1), 12s);
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.crash(node, 50ms);
  }
  EXPECT_TRUE(answered(trial.submit(first.decision), 30s).complete.has_value());
  EXPECT_TRUE(answered(slow).complete.has_value() && answered(second).complete.has_value());
}

TEST_P(Scenario, ReadsThatFailForAMomentLoseNothing) {
  Trial& trial = begin();
  answered(trial.submit(decision()));
  trial.run_for(1s);
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.cluster.disk(StorageId{node.index}).conditions.read_errors = 1;
  }
  const Attempt& slow = accepted(trial.submit(decision(module(1), 9s)));
  trial.run_for(6s);  // The scrub gives up what it cannot read.
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.crash(node, 50ms);
  }
  trial.read(RunNumber{1}, {});
  trial.run_for(1s);
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.cluster.disk(StorageId{node.index}).conditions.read_errors = 0;
    trial.run_for(2s);
  }
  EXPECT_TRUE(answered(slow).complete.has_value());
}

TEST_P(Scenario, AKeyIsKeptForAsLongAsASearchForItsRetryWaitsForAPage) {
  Config config = small_config();
  config.hold = 6s;
  Trial& trial = begin(config);
  const auto set_read_errors = [&](double chance) {
    for (const Node& node : trial.config.nodes_of(Role::storage)) {
      trial.cluster.disk(StorageId{node.index}).conditions.read_errors = chance;
    }
  };
  // A leader that has only just read the log must search it for any old time.
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.crash(node, 50ms);
  }
  answered(trial.submit(decision(), 0));
  answered(trial.submit(decision(), 1));
  trial.run_for(200ms);
  // The retry arrives during the search for the first attempt, and its own search then stalls.
  Decision old = decision(module(0), -5500ms, 0s);
  old.after = 5500ms;
  const Attempt& first = trial.submit(old, 0);
  trial.run_for(500us);
  const Attempt& retry = trial.submit(old, 1);
  trial.faults.ambush(BlobFound::kind, [&](NodeId /*from*/, NodeId /*to*/) { set_read_errors(1); });
  trial.run_for(key_retention(config) + 2s);
  set_read_errors(0);
  EXPECT_EQ(answered(first).trigger, answered(retry).trigger);
}

TEST_P(Scenario, ARetryWhosePageIsAwayHoldsUpNoOther) {
  Trial& trial = begin(small_config({.storage = 5}));
  const auto crash_storage = [&](std::initializer_list<uint32_t> indexes, Duration length) {
    for (const uint32_t index : indexes) {
      trial.faults.crash(trial.node(Role::storage, index), length);
    }
  };
  // So that the pages which name the one in question are not away with it.
  trial.await("an eighth page", [&] { return trial.ledger.pages().size() % 8 == 0; });
  crash_storage({2, 3, 4}, 2s);
  const Attempt& away = answered(trial.submit(decision(module(0), 100ms)));
  trial.run_for(1800ms - (away.heard_at - away.sent_at));
  crash_storage({0, 1}, 25s);
  trial.run_for(10s);
  const Attempt& near = answered(trial.submit(decision(module(0))));
  trial.run_for(5s);
  const Attempt& waiting = trial.submit(away.decision);
  EXPECT_TRUE(answered(trial.submit(near.decision), 1s).complete.has_value());
  trial.run_for(1s);
  EXPECT_TRUE(waiting.is_open());
  EXPECT_EQ(answered(waiting, 30s).trigger, away.trigger);
}

}  // namespace
}  // namespace pluck::sim

// Leaders that come and go, and what clients hear meanwhile.
#include <optional>
#include <vector>

#include "format/builder_messages.h"
#include "format/storage_messages.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::IsEmpty;

TEST_P(Scenario, ARetryGetsItsTriggerHoweverLateItComes) {
  Trial& trial = begin();
  const Attempt& first = answered(trial.submit(decision()));
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  carry_out(StartRun{RunNumber{2}});
  trial.run_for(5 * trial.config.buffer);
  lose_trigger_nodes_and_etcd();

  Decision changed = first.decision;
  changed.after += 1ns;
  EXPECT_EQ(answered(trial.submit(changed, 1)).refusal, RefusalReason::conflict);
  EXPECT_EQ(answered(trial.submit(first.decision, 2)).trigger, first.trigger);
}

TEST_P(Scenario, ARetryThatIsSoughtInTheLogWhileItsFirstAttemptIsSavedIsStillARetry) {
  Config config = small_config();
  config.hold = 6s;
  Trial& trial = begin(config);
  const auto set_read_errors = [&](double chance) {
    for (const Node& node : trial.config.nodes_of(Role::storage)) {
      trial.cluster.disk(StorageId{node.index}).conditions.read_errors = chance;
    }
  };
  for (int times = 0; times < 20; ++times) {
    // Only a leader that has just read the log must search it for a time that no earlier decision had.
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      trial.faults.crash(node, 50ms);
    }
    answered(trial.submit(decision(), 0));
    answered(trial.submit(decision(), 1));
    set_read_errors(0.6);
    // Its time is older than the leader remembers, and its window is not.
    Decision old = decision(module(0), -5500ms, 0s);
    old.after = 5500ms;
    const Attempt& first = trial.submit(old, 0);
    trial.run_for(500us);
    const Attempt& retry = trial.submit(old, 1);
    // While most reads of all disks fail, it is luck when a pack in doubt shows two copies at once.
    const auto is_judged = [](const Attempt& attempt) { return attempt.trigger || !attempt.is_open(); };
    trial.await("both to be judged", [&] { return is_judged(first) && is_judged(retry); }, 15s);
    set_read_errors(0);
    EXPECT_EQ(answered(first).trigger, answered(retry).trigger);
  }
}

TEST_P(Scenario, ASoughtRetryAndItsFirstAttemptEndWhileReadsFail) {
  Config config = small_config();
  config.hold = 6s;
  Trial& trial = begin(config);
  const auto set_read_errors = [&](double chance) {
    for (const Node& node : trial.config.nodes_of(Role::storage)) {
      trial.cluster.disk(StorageId{node.index}).conditions.read_errors = chance;
    }
  };
  for (int times = 0; times < 20; ++times) {
    // Only a leader that has just read the log must search it for a time that no earlier decision had.
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      trial.faults.crash(node, 50ms);
    }
    answered(trial.submit(decision(), 0));
    answered(trial.submit(decision(), 1));
    set_read_errors(0.6);
    // Its time is older than the leader remembers, and its window is not.
    Decision old = decision(module(0), -5500ms, 0s);
    old.after = 5500ms;
    const Attempt& first = trial.submit(old, 0);
    trial.run_for(500us);
    const Attempt& retry = trial.submit(old, 1);
    EXPECT_EQ(answered(first).trigger, answered(retry).trigger);
    set_read_errors(0);
  }
}

TEST_P(Scenario, ADeposedLeaderRefusesNothingThatItsSuccessorAccepted) {
  Trial& trial = begin();
  carry_out(SetPhase{RunNumber{1}, RunPhase::paused});
  // A new etcd cluster has a leader at once, before any timer can make the old one doubt.
  const Node& old_leader = trial.leader();
  trial.faults.cut_from_etcd(old_leader.id, 1h);
  trial.faults.replace_etcd(0s);
  for (const NodeId client : {trial.console.place(), trial.senders[0].place()}) {
    trial.faults.cut(client, old_leader.id, 1h);
    trial.cluster.network.world(client).close(peer_of(old_leader));
  }
  carry_out(SetPhase{RunNumber{1}, RunPhase::running});
  const Attempt& first = answered(trial.submit(decision(), 0));
  trial.read(RunNumber{1}, {});
  EXPECT_EQ(answered(trial.submit(first.decision, 1)).trigger, first.trigger);
}

/// All but their opening pages. Returns the tap that lets them through again.
auto drop_later_leaders_pages(Trial& trial) {
  auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [tap, old = trial.office().epoch](NodeId from, NodeId to, auto& messages) {
    tap(from, to, messages);
    dispatch<PutBlob>(Message(messages.front()), [&](const PutBlob& put) {
      if (put.label.kind == BlobKind::page && put.label.epoch > old) {
        messages.clear();
      }
    });
  };
  return tap;
}

TEST_P(Scenario, ANewLeaderWritesItsSecondPageOnlyOnceTheFirstIsCommitted) {
  Trial& trial = begin();
  trial.cluster.etcd.latency = 50ms;  // Longer than pages are apart.
  const Epoch old = trial.office().epoch;
  const auto tap = trial.cluster.network.tap;
  size_t pages = 0;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    dispatch<PutBlob>(Message(messages.front()), [&](const PutBlob& put) {
      if (put.label.kind == BlobKind::page && put.label.epoch > old) {
        ++pages;
        EXPECT_GE(trial.ledger.pages().back().header.epoch, put.label.epoch);
      }
    });
  };
  trial.faults.crash(trial.leader(), 1s);
  trial.run_for(2s);
  trial.cluster.network.tap = tap;
  EXPECT_GT(pages, 0U);
}

TEST_P(Scenario, ANewLeaderAnswersNothingUntilItsSecondPageIsCommitted) {
  Trial& trial = begin();
  const auto tap = drop_later_leaders_pages(trial);
  trial.faults.crash(trial.leader(), 1s);
  trial.await("an opening page", [&] { return trial.ledger.pages().back().is_opening; });
  // Its refusal depends on nothing in the log, so only this rule holds it back.
  const Attempt& attempt = trial.submit(decision(module(trial.config.detector.modules)));
  trial.run_for(3s);
  EXPECT_TRUE(attempt.is_open());
  lose_trigger_nodes_and_etcd();
  trial.cluster.network.tap = tap;
  EXPECT_EQ(answered(attempt).refusal, RefusalReason::invalid);
}

TEST_P(Scenario, ANewLeaderRefusesNothingWhileItsPredecessorsLastPageMayStillCount) {
  Trial& trial = begin();
  const auto tap = drop_later_leaders_pages(trial);
  // The old leader stores its acceptance and cannot commit it. For the new one it is too late.
  trial.faults.cut_from_etcd(trial.leader().id, 3s);
  const Attempt& attempt = trial.submit(decision(AllModules{}, 300ms - trial.config.buffer));
  trial.run_for(3s);
  lose_trigger_nodes_and_etcd();
  trial.cluster.network.tap = tap;
  EXPECT_TRUE(answered(attempt).trigger);
}

TEST_P(Scenario, ADelayedAttemptIsNotAcceptedAfterItsRetryWasRefused) {
  Trial& trial = begin();
  carry_out(SetPhase{RunNumber{1}, RunPhase::paused});
  const NodeId client = trial.senders[0].place();
  trial.faults.delay(client, 3s, 1ms);
  const Attempt& attempt = trial.submit(decision(AllModules{}, 3s));
  trial.run_for(2ms);
  trial.cluster.network.world(client).close(peer_of(trial.leader()));
  EXPECT_EQ(answered(attempt, 1s).refusal, RefusalReason::paused);
  carry_out(SetPhase{RunNumber{1}, RunPhase::running});
  trial.run_for(4s);
  EXPECT_EQ(trial.ledger.find(attempt.decision), nullptr);
}

TEST_P(Scenario, ClientsLeaveALeaderThatIsCutOffFromEtcdAlone) {
  Trial& trial = begin();
  trial.faults.cut_from_etcd(trial.leader().id, 1h);
  EXPECT_EQ(answered(trial.submit(decision()), 2s).complete, true);
}

TEST_P(Scenario, AJobOfAnEarlierEpochIsNotTakenForOneOfThisEpoch) {
  Trial& trial = begin(small_config({.builders = 1}));
  const Node& builder = trial.node(Role::builder, 0);
  const Node& leader = trial.leader();
  for (const Node& standby : trial.config.nodes_of(Role::trigger)) {
    if (standby.id != leader.id) {
      trial.faults.crash(standby, 1h);
    }
  }
  answered(trial.submit(decision()));
  for (const Node& storage : trial.config.nodes_of(Role::storage)) {
    trial.faults.cut(builder.id, storage.id, 600ms);
  }
  const Attempt& second_job = accepted(trial.submit(decision(module(0))));
  // The same node, on the same connection to the builder, leads a new epoch whose jobs count from 1 again.
  trial.faults.replace_etcd(1ms);
  trial.run_for(250ms);
  EXPECT_THAT(gaps_of(trial.submit(decision(module(3)))), IsEmpty());
  EXPECT_THAT(gaps_of(second_job), IsEmpty());
}

TEST_P(Scenario, AReportOfAnEarlierEpochDoesNotFinishTheJobThatNowHasItsNumber) {
  Trial& trial = begin();
  answered(trial.submit(decision(module(0))));

  // The second job's report arrives just before that of the next epoch's second job.
  std::optional<JobDone> late;
  bool has_arrived = false;
  const auto tap = trial.cluster.network.tap;
  trial.cluster.network.tap = [&](NodeId from, NodeId to, std::vector<Message>& messages) {
    tap(from, to, messages);
    const Message message = messages.front();
    dispatch<JobDone>(message, [&](const JobDone& report) {
      if (!late) {
        late = report;
        messages.clear();
      } else if (report.epoch > late->epoch && report.number == late->number) {
        messages.insert(messages.begin(), Message{JobDone::kind, encode(*late, newest_version)});
        has_arrived = true;
      }
    });
  };
  const Attempt& interrupted = accepted(trial.submit(decision(module(0))));
  trial.await("the second report", [&] { return late.has_value(); });
  lose_trigger_nodes_and_etcd();
  EXPECT_THAT(gaps_of(interrupted), IsEmpty());
  EXPECT_FALSE(has_arrived);
  EXPECT_THAT(gaps_of(trial.submit(decision(module(1)))), IsEmpty());
  EXPECT_TRUE(has_arrived);
  trial.cluster.network.tap = tap;
}

TEST_P(Scenario, ANewLeaderFinishesATriggerThatHasWaitedForLongerThanKeysAreRemembered) {
  Trial& trial = begin();
  knock_out_all(Role::builder, 8s);
  const Attempt& waiting = accepted(trial.submit(decision()));
  trial.run_for(7s);
  lose_trigger_nodes_and_etcd();
  EXPECT_THAT(gaps_of(waiting), IsEmpty());
}

TEST_P(Scenario, AWrongClockOnTheLeadersHostRefusesNothing) {
  Trial& trial = begin();
  for (const Duration offset : {-1min, 1min}) {
    for (const Node& node : trial.config.nodes_of(Role::trigger)) {
      trial.faults.jump_clock(node.host, offset, 1h);
    }
    EXPECT_EQ(answered(trial.submit(decision()), 100ms).complete, true);
    trial.faults.crash(trial.leader(), 1s);
    EXPECT_EQ(answered(trial.submit(decision()), 2s).complete, true);
    trial.run_for(1s);
  }
}

TEST_P(Scenario, StopWaitsForAWindowThatIsStillAhead) {
  Trial& trial = begin();
  const Attempt& early = accepted(trial.submit(decision(AllModules{}, 1s)));
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
  EXPECT_EQ(trial.ledger.unsaved(), 0);
  EXPECT_THAT(gaps_of(early), IsEmpty());
}

TEST_P(Scenario, StopWaitsForARunThatWasRolledOver) {
  Trial& trial = begin();
  accepted(trial.submit(decision(AllModules{}, 1s)));
  carry_out(RollRun{RunNumber{2}});
  carry_out(SetPhase{RunNumber{2}, RunPhase::stopped});
  EXPECT_EQ(trial.ledger.unsaved(), 0);
}

TEST_P(Scenario, AStallMakesNewTriggersBusyUntilItEnds) {
  Trial& trial = begin();
  knock_out_all(Role::builder, 6s);
  const Attempt& first = accepted(trial.submit(decision()));
  trial.run_for(trial.config.max_wait + 500ms);
  EXPECT_EQ(answered(trial.submit(decision()), 100ms).refusal, RefusalReason::busy);
  EXPECT_THAT(gaps_of(first), IsEmpty());
  trial.run_for(100ms);
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
}

TEST_P(Scenario, TheHeadIsGivenOnlyOnceEtcdHasConfirmedTheLeader) {
  Trial& trial = begin();
  trial.faults.stop_etcd(300ms);
  const auto is_given = std::make_shared<bool>();
  trial.console.ask_head([is_given](const Head& /*head*/) { *is_given = true; });
  trial.run_for(200ms);
  EXPECT_FALSE(*is_given);
  trial.await("the head", [&] { return *is_given; });
}

}  // namespace
}  // namespace pluck::sim

// A clock comes by the same times twice, while somebody who should notice cannot (R2). In every trial the
// RecordChecker requires that complete records have one pass, and agree.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class TwoPasses : public Scenario {
 protected:
  /// The builders read the first readout node's rings themselves.
  Trial& begin_with(uint32_t readouts) {
    Config config = small_config({.readouts = readouts, .builders = 1});
    config.simulation.seed = 1;
    for (Node& node : config.nodes) {
      node.host = node.role == Role::builder ? config.nodes_of(Role::readout).front().host : node.host;
    }
    Trial& trial = begin(config);
    answered(trial.submit(decision()));  // So that the builder connects.
    trial.run_for(3s);
    return trial;
  }
  static const Node& readout(const Trial& trial) { return trial.node(Role::readout, 0); }
  static void go_back_to(Trial& trial, DetectorTime time) {
    trial.faults.jump_clock(readout(trial).host, time - trial.loop.clock(), 24h);
  }
  static void reboot_at(Trial& trial, DetectorTime time) {
    trial.faults.power_off(readout(trial).host, 200ms);
    go_back_to(trial, time - 200ms);
    trial.run_for(200ms);
  }
  static void pause_all(Trial& trial, Role role, Duration length) {
    for (const Node& node : trial.config.nodes_of(role)) {
      trial.faults.pause(node.id, length);
    }
  }
  Decision again(const Decision& first) {
    Decision second = first;
    second.key += " again";
    second.selector = module(0);
    second.dump = false;
    return second;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoPasses, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(TwoPasses, AreNotSplicedByWayOfAnIncompleteRecord) {
  Trial& trial = begin_with(3);
  trial.faults.crash(trial.node(Role::link, 1), 100ms);
  trial.run_for(50ms);
  const Decision first = decision();
  ASSERT_EQ(answered(trial.submit(first)).complete, false);
  reboot_at(trial, first.t - 300ms);
  Decision wider = again(first);
  wider.before = wider.after = 100ms;
  EXPECT_EQ(answered(trial.submit(wider)).complete, false);
}

TEST_P(TwoPasses, AreToldApartThoughTheReadoutProcessSleptThroughTheFirst) {
  Trial& trial = begin_with(1);
  trial.faults.pause(readout(trial).id, 5s);
  trial.run_for(400ms);
  const Decision first = decision(AllModules{}, -20ms);
  ASSERT_EQ(answered(trial.submit(first), 3s).complete, true);
  carry_out(RollRun{RunNumber{2}});
  trial.run_for(first.t + 3800ms - trial.loop.clock());
  go_back_to(trial, first.t - 600ms);
  trial.run_for(1500ms);
  EXPECT_EQ(answered(trial.submit(again(first))).complete, false);
}

TEST_P(TwoPasses, AreToldApartThoughTheReadoutProcessSleptThroughTheSecond) {
  Trial& trial = begin_with(1);
  const Decision first = decision();
  ASSERT_EQ(answered(trial.submit(first)).complete, true);
  carry_out(RollRun{RunNumber{2}});
  trial.faults.power_off(readout(trial).host, 500ms);
  trial.run_for(1200ms);
  trial.faults.pause(readout(trial).id, 1s);
  go_back_to(trial, first.t - 200ms);
  trial.run_for(300ms);
  EXPECT_EQ(gaps_of(trial.submit(again(first))).size(), 1);
}

TEST_P(TwoPasses, ATriggerThatWaitsThroughARebootIsNotCompleteWithTheSecond) {
  Trial& trial = begin(small_config({.readouts = 3}));
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.crash(builder, 2s);
  }
  const Decision first = decision();
  const Attempt& waiting = accepted(trial.submit(first));
  reboot_at(trial, first.t - 500ms);
  EXPECT_EQ(gaps_of(waiting).size(), 1);
}

TEST_P(TwoPasses, ATriggerThatWaitsThroughARebootAndATakeoverIsNotCompleteWithTheSecond) {
  Trial& trial = begin(small_config({.readouts = 3}));
  const Decision first = decision(AllModules{}, 300ms, 400ms);
  const Attempt& waiting = accepted(trial.submit(first));
  trial.faults.power_off(readout(trial).host, 4s);
  go_back_to(trial, first.t - 5s);
  trial.await("an interim record", [&] { return !trial.ledger.find(*waiting.trigger)->interim.empty(); });
  trial.faults.crash(trial.leader(), 5s);
  EXPECT_EQ(gaps_of(waiting).size(), 1);
}

/// How far the rings have come falls with their clock, so only the interim record tells of the first pass.
TEST_P(TwoPasses, ANewLeaderKnowsOfAWaitingTriggerThoughTheClockWentBackBeforeTheReboot) {
  Trial& trial = begin(small_config({.readouts = 3}));
  trial.faults.withhold(Fetch::kind, readout(trial).id, 4s);
  const Decision first = decision();
  const Attempt& waiting = accepted(trial.submit(first));
  trial.faults.pause(readout(trial).id, 2500ms);
  trial.await("an interim record", [&] { return !trial.ledger.find(*waiting.trigger)->interim.empty(); });
  EXPECT_TRUE(trial.ledger.state().recorded.contains(first.t - 1ms));
  go_back_to(trial, first.t - 10s);
  trial.run_for(first.t + 3s - trial.loop.clock());
  trial.faults.crash(trial.leader(), 5s);
  reboot_at(trial, first.t - 500ms);
  EXPECT_EQ(answered(waiting).complete, false);
}

TEST_P(TwoPasses, ANewLeaderKnowsWhatTheOldRingsHadPassed) {
  Trial& trial = begin(small_config({.readouts = 3}));
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.crash(builder, 2s);
  }
  const Decision first = decision();
  const Attempt& waiting = accepted(trial.submit(first));
  trial.faults.crash(trial.leader(), 5s);
  reboot_at(trial, first.t - 500ms);
  EXPECT_EQ(answered(waiting).complete, false);
}

TEST_P(TwoPasses, ANewLeaderKnowsOfAWindowThatPassedLongAfterItsPage) {
  Trial& trial = begin(small_config({.readouts = 3}));
  const Decision first = decision(AllModules{}, 400ms);
  const Attempt& waiting = accepted(trial.submit(first));
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.pause(builder.id, 2s);
  }
  trial.run_for(first.t + 250ms - trial.loop.clock());
  trial.faults.crash(trial.leader(), 5s);
  reboot_at(trial, first.t - 500ms);
  EXPECT_EQ(answered(waiting).complete, false);
}

TEST_P(TwoPasses, ANewLeaderKnowsOfTheFirstFromAnIncompleteRecord) {
  Trial& trial = begin_with(3);
  trial.faults.crash(trial.node(Role::link, 1), 100ms);
  trial.run_for(50ms);
  const Decision first = decision();
  ASSERT_EQ(answered(trial.submit(first)).complete, false);
  trial.faults.crash(trial.leader(), 5s);
  reboot_at(trial, first.t - 300ms);
  EXPECT_EQ(answered(trial.submit(again(first))).complete, false);
}

TEST_P(TwoPasses, AnInterimRecordOfTheSecondIsNotCompletedByTheNextLeader) {
  Trial& trial = begin(small_config({.readouts = 3}));
  Decision window = decision();
  ASSERT_EQ(answered(trial.submit(window)).complete, true);
  carry_out(RollRun{RunNumber{2}});
  reboot_at(trial, window.t - 100ms);
  window.key += " again";
  trial.faults.withhold(Fetch::kind, trial.node(Role::readout, 1).id, 4s);
  const Attempt& second = accepted(trial.submit(window));
  trial.faults.pause(trial.node(Role::readout, 1).id, 4s);
  trial.await("an interim record", [&] { return !trial.ledger.find(*second.trigger)->interim.empty(); });
  trial.faults.crash(readout(trial), 10s);
  trial.faults.crash(trial.leader(), 5s);
  EXPECT_EQ(gaps_of(second).size(), 1);
}

/// No answer of the old rings tells of the first pass. Only its pack does, which is on its way for long.
TEST_P(TwoPasses, AreToldApartThoughAJobOutlastsTheReboot) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.faults.withhold(Keep::kind, readout(trial).id, 300ms);
  trial.run_for(150ms);
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    for (const Node& storage : trial.config.nodes_of(Role::storage)) {
      trial.faults.cut(storage.id, builder.id, 700ms);
    }
  }
  const Decision first = decision(module(0));
  const Attempt& stalled = trial.submit(first);
  trial.run_for(100ms);
  trial.command(RollRun{RunNumber{2}});
  reboot_at(trial, first.t - 100ms);
  const Attempt& second = answered(trial.submit(again(first)));
  EXPECT_EQ(second.complete, false);
  answered(stalled);
}

TEST_P(TwoPasses, AreToldApartThoughOnlyAnIncompleteRecordKnowsOfTheFirst) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.faults.withhold(Keep::kind, readout(trial).id, 400ms);
  trial.faults.crash(trial.node(Role::link, 0), 50ms);
  trial.run_for(150ms);
  const Decision first = decision(module(0), 0s, 150ms);
  ASSERT_EQ(answered(trial.submit(first), 200ms).complete, false);
  reboot_at(trial, first.t - 50ms);
  Decision wider = again(first);
  wider.before = wider.after = 10ms;
  EXPECT_EQ(answered(trial.submit(wider)).complete, false);
}

TEST_P(TwoPasses, ADumpOfTheSecondIsNotCompleteThoughNoLeaderSeesItCome) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Decision first = decision();
  ASSERT_EQ(answered(trial.submit(first)).complete, true);
  reboot_at(trial, first.t - 1s);
  trial.faults.crash(trial.node(Role::link, 0), 800ms);
  Decision dump = again(first);
  dump.dump = true;
  const Attempt& second = accepted(trial.submit(dump));
  pause_all(trial, Role::trigger, 3s);
  EXPECT_EQ(answered(second).complete, false);
}

TEST_P(TwoPasses, AreToldApartThoughOnlyADumpsManifestsKnowOfTheFirst) {
  Trial& trial = begin(small_config({.readouts = 1}));
  Decision dump = decision(AllModules{}, 1s, 100ms);
  dump.dump = true;
  const Attempt& first = accepted(trial.submit(dump));
  Decision longer = decision(AllModules{}, 1s, 100ms);
  longer.dump = true;
  longer.after = 6s;
  accepted(trial.submit(longer));
  pause_all(trial, Role::trigger, 3500ms);
  trial.run_for(3300ms);
  reboot_at(trial, dump.t - 500ms);
  trial.run_for(1500ms);
  EXPECT_EQ(answered(trial.submit(again(dump))).complete, false);
  answered(first, 30s);
}

}  // namespace
}  // namespace pluck::sim

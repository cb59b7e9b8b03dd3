// Links that follow their host's clock back, and decisions that no clock of the cluster fits.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

void set_back_readout_host(Trial& trial, Duration step) {
  trial.faults.jump_clock(trial.node(Role::readout, 0).host, -step, 24h);
}

/// It has all samples but one, so that it cannot be a second complete record of its window.
void expect_second_pass(const Attempt& attempt, Trial& trial) {
  ASSERT_EQ(attempt.complete, false);
  const std::vector<Gap>& missing = trial.ledger.find(*attempt.trigger)->missing;
  ASSERT_EQ(missing.size(), 1);
  EXPECT_EQ(missing.front().range.size(), 1);
}

TEST_P(Scenario, LinksThatFollowTheirHostBackToUsedTimesSoonGoOn) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.run_for(20s);
  set_back_readout_host(trial, 20s);
  trial.run_for(trial.config.link_wait + 1s);
  expect_second_pass(answered(trial.submit(decision(AllModules{}, -20s)), 300ms), trial);
}

TEST_P(Scenario, AnUnsavedTriggerNeverGetsSamplesThatWereTakenAfterItsHostWentBack) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.run_for(20s);
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.crash(builder, 20400ms);
  }
  // Part of it has been overwritten, so a complete record could only come from the second pass.
  const Attempt& stalled = trial.submit(decision(module(0), -trial.config.buffer + 300ms, 1500ms));
  trial.run_for(5s);
  ASSERT_NE(trial.ledger.find(stalled.decision), nullptr);
  set_back_readout_host(trial, 22s);
  EXPECT_EQ(answered(stalled, 25s).complete, false);
  trial.run_for(trial.config.link_wait + 3s);
  expect_second_pass(answered(trial.submit(decision(AllModules{}, -22s)), 300ms), trial);
}

TEST_P(Scenario, TheTimesOfALeapAheadAreNotLeftOutWhenTheyReallyCome) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.faults.jump_clock(trial.node(Role::readout, 0).host, 15s, 5s);
  trial.run_for(17s);
  expect_second_pass(answered(trial.submit(decision()), 300ms), trial);
  trial.run_for(4s);
  EXPECT_EQ(answered(trial.submit(decision()), 300ms).complete, true);
}

/// Saves a complete record of the 10 ms up to now, and returns their end.
DetectorTime save_a_window(Trial& trial, const Decision& decision) {
  const Attempt& attempt = trial.submit(decision);
  trial.await("a record", [&] { return !attempt.is_open(); });
  EXPECT_EQ(attempt.complete, true);
  return decision.t;
}

TEST_P(Scenario, NewRingsKnowWhichTimesWereRecordedBeforeThem) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.run_for(10s);
  const DetectorTime first = save_a_window(trial, decision());
  trial.faults.power_off(trial.node(Role::readout, 0).host, 1s);
  // The clock is set back before the rings are made, or after they have had a Keep.
  trial.run_for(GetParam() % 2 == 0 ? 500ms : 3s);
  set_back_readout_host(trial, 8s);
  trial.run_for(first + 8s - trial.loop.clock());
  expect_second_pass(answered(trial.submit(decision(AllModules{}, -8s))), trial);
}

TEST_P(Scenario, AStepThatIsOverWhenAColdStartEndsIsKnownToo) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const DetectorTime first = save_a_window(trial, decision());
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.crash(node, 1500ms);
  }
  trial.faults.replace_etcd(10ms);
  trial.faults.power_off(trial.node(Role::readout, 0).host, 500ms);
  set_back_readout_host(trial, 1s);
  trial.run_for(1500ms);
  expect_second_pass(answered(trial.submit(decision(AllModules{}, first - trial.loop.clock()))), trial);
}

/// The step is far longer than the host was down. The window is asked for again before the first Keep, or
/// after.
TEST_P(Scenario, AStepThatIsOverBeforeNewRingsHaveAKeepIsKnownToo) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const Node& readout = trial.node(Role::readout, 0);
  const DetectorTime first = save_a_window(trial, decision());
  carry_out(RollRun{RunNumber{2}});  // Or the second record would share the first one's packs.
  trial.faults.power_off(readout.host, 100ms);
  trial.faults.withhold(Keep::kind, readout.id, 1500ms);
  set_back_readout_host(trial, 800ms);
  trial.run_for(GetParam() % 2 == 0 ? 900ms : 1500ms);
  const Attempt& second = trial.submit(decision(AllModules{}, first - trial.loop.clock()));
  expect_second_pass(answered(second), trial);
}

TEST_P(Scenario, RingsThatBeginJustBeforeTheEndOfTheLastRecordKnowIt) {
  Trial& trial = begin(small_config({.readouts = 1}));
  const DetectorTime first = save_a_window(trial, decision());
  carry_out(RollRun{RunNumber{2}});
  trial.faults.power_off(trial.node(Role::readout, 0).host, 300ms);
  set_back_readout_host(trial, trial.loop.clock() - first + 300ms + 30ms);
  trial.run_for(1s);
  const Attempt& second = answered(trial.submit(decision(AllModules{}, first - trial.loop.clock())));
  expect_second_pass(second, trial);
}

TEST_P(Scenario, ANewLeaderSavesNoRepeatedTimeBeforeItHasHeardTheNode) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.run_for(10s);
  const DetectorTime first = save_a_window(trial, decision());
  set_back_readout_host(trial, 12s);
  trial.run_for(first + 12s - trial.loop.clock() - 300ms);
  const Attempt& second = accepted(trial.submit(decision(AllModules{}, first - trial.loop.clock())));
  const NodeId readout = trial.node(Role::readout, 0).id;
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.cut(node.id, readout, 5s);
  }
  trial.faults.crash(trial.leader(), 5s);
  expect_second_pass(answered(second), trial);
}

TEST_P(Scenario, NewRingsRepeatNothingWhileTheClocksAreRight) {
  Trial& trial = begin(small_config({.readouts = 2}));
  const Node& readout = trial.node(Role::readout, 1);
  trial.faults.power_off(readout.host, 100ms);
  trial.faults.isolate(readout.id, 1500ms);
  trial.run_for(600ms);
  const DetectorTime meanwhile = save_a_window(trial, decision(module(0)));
  trial.faults.crash(trial.leader(), 5s);
  trial.run_for(1s);
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, meanwhile - trial.loop.clock()))).complete, true);
}

/// No Keep reaches the new rings before the cold start. Meanwhile a record is saved of other modules. One of
/// theirs waits for the Keep.
TEST_P(Scenario, RingsThatHadNoKeepBeforeAColdStartRepeatNothing) {
  Trial& trial = begin(small_config({.readouts = 2}));
  const Node& readout = trial.node(Role::readout, 1);
  const bool is_fetched_from = GetParam() % 2 == 0;
  trial.faults.power_off(readout.host, 100ms);
  trial.faults.withhold(Keep::kind, readout.id, 900ms);
  trial.run_for(600ms);
  const DetectorTime meanwhile = save_a_window(trial, decision(is_fetched_from ? AllModules{} : module(0)));
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.crash(node, 400ms);
  }
  trial.faults.replace_etcd(10ms);
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, meanwhile - trial.loop.clock()))).complete, true);
}

TEST_P(Scenario, AWindowBetweenTheRightTimeAndAWrongHostsIsRefused) {
  Trial& trial = begin(small_config({.readouts = 2}));
  const bool is_behind = GetParam() % 2 == 0;
  const Duration offset = is_behind ? -1h : 1h;
  trial.faults.jump_clock(trial.node(Role::readout, 1).host, offset, 24h);
  trial.run_for(1s);
  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, offset / 2))).refusal,
            is_behind ? RefusalReason::too_late : RefusalReason::invalid);
}

TEST_P(Scenario, ANewLeaderWhoseClockIsFarAheadJudgesNoWindowByIt) {
  Trial& trial = begin(small_config({.readouts = 3}));
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.jump_clock(node.host, 1min, 24h);
  }
  trial.run_for(1s);
  // Either the last node is slow to tell the time, or all are.
  for (uint32_t readout = GetParam() % 2 == 0 ? 2 : 0; readout < 3; ++readout) {
    trial.faults.delay(trial.node(Role::readout, readout).id, 300ms, 3s);
  }
  trial.faults.crash(trial.leader(), 5s);
  std::vector<const Attempt*> attempts;
  for (int i = 0; i < 50; ++i) {
    attempts.push_back(&trial.submit(decision(module(trial.config.detector.modules - 1), 1min)));
    trial.run_for(50ms);
  }
  for (const Attempt* attempt : attempts) {
    ASSERT_EQ(answered(*attempt).refusal, RefusalReason::invalid);
  }
}

}  // namespace
}  // namespace pluck::sim

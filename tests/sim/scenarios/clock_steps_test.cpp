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
  const Attempt& stalled = accepted(trial.submit(decision(module(0), -trial.config.buffer + 300ms, 1500ms)));
  trial.run_for(5s);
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

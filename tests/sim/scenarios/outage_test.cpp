// What `accepted` is worth when a readout node is away. In a stall no outage costs a sample, whatever came
// before.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::IsEmpty;

TEST_P(Scenario, AReadoutProcessMayBeAwayWhileOneTriggerWaitsAndOlderWindowsAreSaved) {
  Trial& trial = begin();
  const Duration buffer = trial.config.buffer;
  const DetectorTime away_at = trial.loop.clock() + buffer * 17 / 20;
  const Attempt& waiting = accepted(trial.submit(decision(module(0), buffer * 19 / 20, buffer * 19 / 20)));
  while (trial.loop.clock() < away_at) {
    EXPECT_EQ(answered(trial.submit(decision(module(1), -buffer * 9 / 10))).complete, true);
    trial.run_for(buffer / 10);
  }
  trial.faults.crash(trial.node(Role::readout, 0), buffer / 2);
  EXPECT_THAT(gaps_of(waiting), IsEmpty());
}

TEST_P(Scenario, InAStallAReadoutProcessMayBeAwayAgainSoonAfterARestart) {
  Trial& trial = begin();
  const Duration buffer = trial.config.buffer;
  for (Duration away_at = 0s; away_at < buffer; away_at += buffer / 8) {
    knock_out_all(Role::builder, 3 * buffer);
    const Attempt& attempt = accepted(trial.submit(decision()));
    trial.run_for(away_at);
    for (int outage = 0; outage < 2; ++outage) {
      trial.faults.crash(trial.node(Role::readout, 0), buffer / 2);
      trial.run_for(buffer / 2 + 50ms);
    }
    EXPECT_THAT(gaps_of(attempt), IsEmpty()) << seconds(away_at);
    trial.run_for(2 * buffer);
  }
}

TEST_P(Scenario, InAStallAReadoutProcessMayBeAwayForManyBuffers) {
  Trial& trial = begin();
  const Duration buffer = trial.config.buffer;
  knock_out_all(Role::builder, 5 * buffer);
  const Attempt& attempt = accepted(trial.submit(decision(AllModules{}, buffer / 2)));
  if (GetParam() % 2 == 0) {
    trial.faults.crash(trial.node(Role::readout, 0), 4 * buffer);
  } else {
    trial.faults.pause(trial.node(Role::readout, 0).id, 4 * buffer);
  }
  trial.run_for(5 * buffer);
  EXPECT_THAT(gaps_of(attempt), IsEmpty());
}

TEST_P(Scenario, AReadoutProcessMayGoAwayAsSoonAsALateWindowIsAccepted) {
  Trial& trial = begin();
  const Duration buffer = trial.config.buffer;
  for (Duration late = 0s; late < buffer; late += buffer / 8) {
    knock_out_all(Role::builder, 2 * buffer);
    const Attempt& attempt = trial.submit(decision(AllModules{}, -late));
    const Duration submitted_at = trial.loop.elapsed();
    trial.loop.run_until([&] { return attempt.trigger.has_value(); });
    EXPECT_LT(trial.loop.elapsed() - submitted_at, 500ms) << seconds(late);
    trial.faults.pause(trial.node(Role::readout, 0).id, buffer / 2);
    EXPECT_THAT(gaps_of(attempt), IsEmpty()) << seconds(late);
    trial.run_for(2 * buffer);
  }
}

TEST_P(Scenario, OnlyItsOwnTriggersAwaitTheWordOfAReadoutNodeThatNobodyCanReach) {
  Trial& trial = begin();
  const Config& config = trial.config;
  const ModuleId far{config.detector.modules - 1};
  const Node& silent = trial.node(Role::readout, config.readout_of(config.detector.links_of(far).begin));
  ASSERT_NE(silent.index, config.readout_of(config.detector.links_of(ModuleId{0}).end - 1));
  for (int earlier = 0; earlier < 300; ++earlier) {
    accepted(trial.submit(decision(module(0), 200ms)));
  }
  for (const Node& node : config.nodes) {
    if (node.role == Role::trigger || node.role == Role::builder) {
      trial.faults.cut(node.id, silent.id, 3s);
    }
  }
  const Attempt& unclaimed = trial.submit(decision(module(far.value), 9s));
  const Attempt& bystander = accepted(trial.submit(decision(module(0), 9s)));
  trial.run_for(1s);
  EXPECT_FALSE(unclaimed.trigger);
  EXPECT_TRUE(bystander.is_open());
  trial.await("the node's word", [&] { return unclaimed.trigger.has_value(); }, 5s);
  EXPECT_TRUE(unclaimed.is_open());
  EXPECT_THAT(gaps_of(unclaimed), IsEmpty());
}

}  // namespace
}  // namespace pluck::sim

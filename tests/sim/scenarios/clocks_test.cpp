// Links and hosts whose clocks are wrong.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

/// Link 0 is off from its start.
Config with_link_clock(Duration offset) {
  Config config = small_config({.readouts = 2});
  config.simulation.faults = {{.kind = LinkFault::Kind::clock_jump, .length = 24h, .offset = offset}};
  return config;
}

void jump_all_clocks(Trial& trial, Duration offset) {
  std::set<std::string> hosts;
  for (const Node& node : trial.config.nodes) {
    hosts.insert(node.host);
  }
  for (const std::string& host : hosts) {
    trial.faults.jump_clock(host, offset, 24h);
  }
}

auto are_all_on_link(uint32_t link) {
  return AllOf(Not(IsEmpty()), Each(Field(&Gap::link, LinkId{link})));
}

TEST_P(Scenario, ALinkWhoseClockIsOffByCenturiesCostsTheOthersOfItsNodeNothing) {
  Trial& trial = begin(with_link_clock(200 * 365 * 24h));
  trial.run_for(2 * trial.config.ring_length());
  const Attempt& attempt = accepted(trial.submit(decision(AllModules{}, 3s)));
  EXPECT_THAT(gaps_of(attempt), are_all_on_link(0));
}

TEST_P(Scenario, ALinkWhoseClockIsFarOffIsListedAsMissingAtOnce) {
  Trial& trial = begin(with_link_clock(GetParam() % 2 == 0 ? -1h : Duration{37s}));
  trial.run_for(1s);
  EXPECT_THAT(gaps_of(answered(trial.submit(decision()), 300ms)), are_all_on_link(0));
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
}

TEST_P(Scenario, ALinkThatIsSomeSecondsLateLosesNothing) {
  Trial& trial = begin(with_link_clock(-5s));
  trial.run_for(5s);
  const Attempt& late = trial.submit(decision());
  EXPECT_EQ(answered(trial.submit(decision(module(1))), 500ms).complete, true);
  EXPECT_EQ(answered(late, 6s).complete, true);
}

TEST_P(Scenario, ExcludingALateLinkFreesTheTriggersThatWaitForIt) {
  Trial& trial = begin(with_link_clock(-9s));
  const Attempt& waiting = trial.submit(decision());
  trial.run_for(1s);
  EXPECT_TRUE(waiting.is_open());
  carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, true});
  EXPECT_THAT(gaps_of(answered(waiting, 300ms)), are_all_on_link(0));
}

TEST_P(Scenario, AWindowThatIsOpenWhenAllClocksGoBackEndsOnTimeAndKeepsWhatWasTaken) {
  Trial& trial = begin();
  const Attempt& open = accepted(trial.submit(decision(AllModules{}, 1700ms, 1900ms)));
  trial.run_for(200ms);
  const SampleIndex taken = trial.config.detector.sample_from(trial.loop.clock() - 10ms);
  jump_all_clocks(trial, -1h);
  const std::vector<Gap> gaps = gaps_of(answered(open, 2s));
  EXPECT_THAT(gaps, Not(IsEmpty()));
  for (const Gap& gap : gaps) {
    EXPECT_GE(gap.range.begin, taken);
  }

  EXPECT_EQ(answered(trial.submit(decision(AllModules{}, -1h)), 300ms).complete, true);
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
}

TEST_P(Scenario, AStepBackDelaysAWindowAndCostsItOnlyAGapBetweenThePasses) {
  Trial& trial = begin();
  trial.run_for(3s);
  const Attempt& open = accepted(trial.submit(decision(AllModules{}, 1s, 1500ms)));
  const SampleIndex step = trial.config.detector.sample_from(trial.loop.clock());
  jump_all_clocks(trial, -3s);
  answered(open, 5s);
  const std::vector<Gap> gaps = gaps_of(open);
  EXPECT_EQ(gaps.size(), trial.config.detector.links());
  for (const Gap& gap : gaps) {
    EXPECT_EQ(gap.reason, GapReason::link_gap);
    EXPECT_LE(gap.range.size(), frame_samples);
    EXPECT_LE(std::abs(gap.range.begin - step), 10ms / trial.config.detector.sample_period + 1);
  }
}

TEST_P(Scenario, AStepBackCostsNothingOfAWindowThatWasAnnouncedFarAhead) {
  Trial& trial = begin();
  trial.run_for(5s);
  const Attempt& open = accepted(trial.submit(decision(AllModules{}, 9500ms)));
  jump_all_clocks(trial, -5s);
  if (GetParam() % 2 == 0) {
    trial.faults.crash(trial.leader(), 1s);
  }
  EXPECT_EQ(answered(open, 16s).complete, true);
}

TEST_P(Scenario, ANewLeaderWhoseClockIsBehindAcceptsNoWindowThatIsTooFarAhead) {
  Trial& trial = begin(small_config({.readouts = 2}));
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.jump_clock(node.host, -1h, 24h);
  }
  trial.run_for(1s);
  // The new leader knows one node's clock for a while before it knows the time.
  trial.faults.delay(trial.node(Role::readout, 1).id, 25ms, 5s);
  trial.faults.crash(trial.leader(), 5s);
  std::vector<const Attempt*> attempts;
  for (int i = 0; i < 500; ++i) {
    attempts.push_back(&trial.submit(decision(AllModules{}, 1min)));
    trial.run_for(5ms);
  }
  for (const Attempt* attempt : attempts) {
    ASSERT_EQ(answered(*attempt).refusal, RefusalReason::invalid);
  }
}

TEST_P(Scenario, AWindowThatWasAcceptedBeforeItsNodeToldTheTimeLosesNothing) {
  Trial& trial = begin(small_config({.readouts = 3}));
  for (const Node& node : trial.config.nodes_of(Role::trigger)) {
    trial.faults.jump_clock(node.host, 3s, 24h);
  }
  trial.run_for(1s);
  // Until this node answers, the new leader takes it to have the leader's clock.
  trial.faults.delay(trial.node(Role::readout, 2).id, 300ms, 3s);
  trial.faults.crash(trial.leader(), 5s);
  std::vector<const Attempt*> attempts;
  for (int i = 0; i < 50; ++i) {
    attempts.push_back(&trial.submit(decision(module(trial.config.detector.modules - 1), 12500ms)));
    trial.run_for(50ms);
  }
  int saved = 0;
  for (const Attempt* attempt : attempts) {
    EXPECT_TRUE(answered(*attempt).refusal || attempt->complete == true);
    saved += attempt->complete ? 1 : 0;
  }
  EXPECT_GT(saved, 0);
}

TEST_P(Scenario, OneOfTwoHostsWithAWrongClockCostsOnlyItsOwnLinks) {
  Trial& trial = begin(small_config({.readouts = 2}));
  for (const bool leader_too : {false, true}) {
    for (const Duration offset : {Duration{10s}, Duration{1h}, -Duration{1h}, -Duration{20s}}) {
      trial.faults.jump_clock(trial.node(Role::readout, 1).host, offset, 24h);
      if (leader_too) {
        trial.faults.jump_clock(trial.leader().host, offset, 24h);
      }
      trial.run_for(3s);
      EXPECT_EQ(answered(trial.submit(decision(module(0))), 200ms).complete, true);
      EXPECT_EQ(answered(trial.submit(decision(module(1), 1s)), 1200ms).complete, true);
      const std::vector<Gap> gaps = gaps_of(answered(trial.submit(decision()), 500ms));
      EXPECT_THAT(gaps, Each(Field(&Gap::link, testing::Ge(LinkId{4}))));
      trial.faults.heal();
    }
  }
}

TEST_P(Scenario, AClockThatAlmostStandsStillHoldsNoTriggerForLong) {
  Trial& trial = begin(small_config({.readouts = 2}));
  trial.faults.slow_clock(trial.node(Role::readout, 1).host, 0.02, 24h);
  const Attempt& attempt = trial.submit(decision(AllModules{}, 1s));
  const Duration limit = 1s + trial.config.longest_lag() + trial.config.link_wait;
  EXPECT_THAT(gaps_of(answered(attempt, limit + 500ms)),
              AllOf(Not(IsEmpty()), Each(Field(&Gap::link, testing::Ge(LinkId{4})))));
}

TEST_P(Scenario, ARetryIsRecognisedAfterTheClocksHaveLeaptAndReturned) {
  Trial& trial = begin();
  const Decision first = decision();
  const Attempt& saved = answered(trial.submit(first));
  jump_all_clocks(trial, 1h);
  trial.run_for(1s);
  trial.faults.heal();
  trial.run_for(1s);
  EXPECT_EQ(answered(trial.submit(first, 1)).trigger, saved.trigger);
  EXPECT_EQ(answered(trial.submit(decision()), 300ms).complete, true);
}

}  // namespace
}  // namespace pluck::sim

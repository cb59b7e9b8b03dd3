// `busy` means that there is no room now, and not that there was a stall.
#include "sim/stall.h"

#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class Stalls : public Scenario {
 protected:
  /// One decision every 10 ms, whose window is `window` long. Every other one has the reserved type.
  void play(Trial& trial, Duration length, Duration window = 1ms) {
    for (; length > 0s; length -= 10ms) {
      Decision next = decision(module(0), 0s, window);
      next.type = attempts_.size() % 2 == 0 ? "beam" : "";
      attempts_.push_back(&trial.submit(next));
      trial.run_for(10ms);
    }
  }

  void play_through(Trial& trial, Stall stall, Duration length, Duration window = 1ms) {
    play(trial, 205ms, window);
    begin_stall(trial, stall, length);
    play(trial, length + 1s, window);
  }

  /// Those that were played since the last call, and are not saved whole.
  size_t count_lost() {
    return std::ranges::count_if(std::exchange(attempts_, {}),
                                 [&](const Attempt* attempt) { return answered(*attempt).complete != true; });
  }

 private:
  std::vector<const Attempt*> attempts_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stalls, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(Stalls, ThreeSecondsWithoutAnyOneRoleCostNoDecision) {
  Trial& trial = begin(stall_config());
  for (const Stall stall :
       {Stall::trigger_nodes, Stall::killed_trigger_nodes, Stall::etcd, Stall::storage, Stall::builders}) {
    play_through(trial, stall, 3s);
    EXPECT_EQ(count_lost(), 0) << static_cast<int>(stall);
  }
}

TEST_P(Stalls, DecisionsThatTogetherOverfillTheHoldAreaAreTakenInTurn) {
  Config config = stall_config();
  config.hold = 2s;
  Trial& trial = begin(config);
  for (const Stall stall : {Stall::trigger_nodes, Stall::killed_trigger_nodes, Stall::etcd}) {
    play_through(trial, stall, 7s, 10ms);
    EXPECT_EQ(count_lost(), 0) << static_cast<int>(stall);
  }
}

TEST_P(Stalls, AModuleThatStaysFullAfterOneCostsTheOthersNoDecision) {
  Config config = stall_config();
  config.hold = 2s;
  Trial& trial = begin(config);
  accepted(trial.submit(decision(module(1), 9s, 900ms)));
  begin_stall(trial, Stall::etcd, 4s);
  const Attempt& beyond = trial.submit(decision(module(1), 0s, 500ms));
  play(trial, 5s, 10ms);
  EXPECT_EQ(count_lost(), 0);
  EXPECT_EQ(answered(beyond).refusal, RefusalReason::busy);
}

TEST_P(Stalls, ALastingOneGivesBusyAfterTwoWaitsAndNoLongerThanItLasts) {
  Trial& trial = begin(stall_config());
  for (const Stall stall : {Stall::storage, Stall::builders}) {
    const Duration wait = trial.config.max_wait;
    begin_stall(trial, stall, 3 * wait);
    play(trial, 2 * wait + 100ms);
    EXPECT_EQ(answered(trial.submit(decision()), 100ms).refusal, RefusalReason::busy);
    EXPECT_GT(count_lost(), 0);
    play(trial, 1s);
    EXPECT_EQ(count_lost(), 0);
  }
}

TEST_P(Stalls, ADecisionIsBusyAndNotTooLateIfItsSamplesLeaveFirst) {
  Trial& trial = begin(stall_config());
  begin_stall(trial, Stall::builders, 3500ms);
  play(trial, 2200ms);
  const Attempt& late = trial.submit(decision(module(0), 500ms - trial.config.buffer));
  EXPECT_EQ(answered(late, 500ms).refusal, RefusalReason::busy);
  EXPECT_EQ(count_lost(), 0);
}

TEST_P(Stalls, WhatFindsNoRoomAfterOneIsBusyWithinTheWaitAndDelaysNoOther) {
  Trial& trial = begin(stall_config());
  accepted(trial.submit(decision(module(1), 9s, 4s)));
  play_through(trial, Stall::trigger_nodes, 1s);
  const Attempt& beyond = trial.submit(decision(module(1), 0s, 2s));
  EXPECT_EQ(answered(trial.submit(decision(module(0))), 200ms).complete, true);
  EXPECT_TRUE(beyond.is_open());
  EXPECT_EQ(answered(beyond, trial.config.max_wait).refusal, RefusalReason::busy);
}

}  // namespace
}  // namespace pluck::sim

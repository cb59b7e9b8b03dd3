// Decisions that come in one batch get the answers that they would get one by one.
#include <numeric>

#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using testing::HasSubstr;

class OneBatch : public Scenario {
 protected:
  /// A session's first decisions do not go through its porter.
  Trial& begin_with_session(Config config = small_config()) {
    Trial& trial = begin(std::move(config));
    answered(trial.submit(decision()));
    trial.run_for(100ms);
    return trial;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OneBatch, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(OneBatch, GetsJustAsManyWindowsIntoAHoldAsFit) {
  Trial& trial = begin_with_session();
  const Geometry& detector = trial.config.detector;
  const Duration length = detector.sample_period * 16 * frame_samples;
  const Duration to_frame = length - trial.loop.clock().time_since_epoch() % length;
  std::vector<const Attempt*> attempts;
  for (int number = 0; number < 30; ++number) {
    attempts.push_back(&trial.submit(decision(module(0), to_frame + (10 + 2 * number) * length, length)));
  }
  trial.run_for(500ms);
  EXPECT_EQ(std::ranges::count(attempts, true, &Attempt::is_accepted), trial.config.hold / length);
  EXPECT_THAT(attempts.back()->refusal_detail, HasSubstr("readout backlog"));
}

TEST_P(OneBatch, HasRetriesConflictsAndUntimelyDecisionsAmongItsTriggers) {
  Trial& trial = begin_with_session();
  const Attempt& first = trial.submit(decision(SequentialModules{3}));
  const Attempt& retry = trial.submit(first.decision);
  Decision other = first.decision;
  other.before += 1ms;
  const Attempt& conflict = trial.submit(other);
  const Attempt& late = trial.submit(decision(module(0), -trial.config.buffer - 200ms));
  const Attempt& early = trial.submit(decision(module(0), max_lead + 1s));
  const Attempt& last = trial.submit(decision(SequentialModules{3}));
  EXPECT_EQ(answered(retry).trigger, answered(first).trigger);
  EXPECT_EQ(answered(conflict).refusal, RefusalReason::conflict);
  EXPECT_EQ(answered(late).refusal, RefusalReason::too_late);
  EXPECT_EQ(answered(early).refusal, RefusalReason::invalid);
  EXPECT_EQ(answered(last).trigger, first.trigger.value() + 1);
}

TEST_P(OneBatch, OfLateDecisionsOnADeadHostLeavesRoomForThoseOnOthers) {
  Config config = small_config();
  config.detector = {.modules = 128, .links_per_module = 1, .channels = 1, .sample_period = 1ms};
  config.selection.weights.resize(config.detector.modules, 1);
  config.buffer = config.hold = 6s;
  Trial& trial = begin_with_session(config);
  trial.faults.pause(trial.node(Role::readout, 1).id, 2s);
  trial.run_for(600ms);
  ListedModules dead{ModuleList(64)};
  std::iota(dead.modules.begin(), dead.modules.end(), ModuleId{64});
  const Attempt* last = nullptr;
  for (int number = 0; number < 2700; ++number) {
    last = &trial.submit(decision(dead, number % 2 == 0 ? -1s : -2s, 1ms));
  }
  EXPECT_THAT(answered(*last).refusal_detail, HasSubstr("late triggers"));
  trial.run_for(20ms);
  for (int number = 0; number < 100; ++number) {
    last = &trial.submit(decision(module(0), number % 2 == 0 ? -1s : -2s, 1ms));
  }
  EXPECT_EQ(answered(*last).complete, true) << last->refusal_detail;
}

}  // namespace
}  // namespace pluck::sim

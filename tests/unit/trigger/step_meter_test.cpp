#include "trigger/model/step_meter.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

class StepMeterTest : public testing::Test {
 protected:
  void step(Duration length, Duration work) {
    now_ += length;
    worked_ += work;
    meter_.on_round(now_);
  }

  /// What a node that is deposed now allows a leader, this much later.
  Duration allowed(Duration later = 0s) const { return meter_.forbearance(now_).at(now_ + later); }

 private:
  Instant now_{1h};
  Duration worked_{};
  StepMeter meter_{[this] { return worked_; }, now_};
};

TEST_F(StepMeterTest, ASlowStepIsAllowedToOthersForAMinute) {
  step(2s, 2s);
  step(200ms, 200ms);
  step(20ms, 1ms);
  EXPECT_EQ(allowed(), 6s);
  EXPECT_EQ(allowed(59s), 6s);
  EXPECT_EQ(allowed(60s), 0s);
}

TEST_F(StepMeterTest, AFreezeOfABusyLeaderIsNoSlowStep) {
  for (int round = 0; round < 1000; ++round) {
    step(3ms, 3ms);
  }
  step(10s, 5ms);
  EXPECT_EQ(allowed(), 0s);
}

TEST_F(StepMeterTest, ACrowdedHostStretchesAStepButAFreezeWithinItDoesNot) {
  step(2s, 200ms);
  EXPECT_EQ(allowed(), 6s);
  step(1h, 200ms);
  EXPECT_LT(allowed(), 10s);
}

TEST_F(StepMeterTest, AStepLongBeforeTheDeposalDoesNotCount) {
  step(500ms, 500ms);
  step(6s, 0s);
  EXPECT_EQ(allowed(), 0s);
}

}  // namespace
}  // namespace pluck

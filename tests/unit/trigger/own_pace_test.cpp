#include "trigger/election/own_pace.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

class OwnPaceTest : public testing::Test {
 protected:
  struct Round {
    Duration work{};
    Duration length{};  ///< Of the step.
    Duration sleep{};   ///< That it asks for.
    Duration late{};
  };

  OwnPaceTest() { pace.watch(meter_); }

  void repeat(Round round, Duration length) {
    for (const Instant end = now + length; now < end; now += round.sleep + round.late) {
      meter_.on_wake(now);
      pace.step(now);
      now += round.length;
      worked_ += round.work;
      meter_.on_sleep(now, now + round.sleep);
    }
  }

  Instant now{1h};
  OwnPace pace{now};

 private:
  Duration worked_ = 5s;
  ThreadMeter meter_{[this] { return worked_; }};
};

TEST_F(OwnPaceTest, NeitherWorkNorSleepIsLoss) {
  for (const Round round : {Round{1ms, 1ms}, Round{500ms, 500ms}, Round{.sleep = 100ms}}) {
    repeat(round, 5s);
    EXPECT_EQ(pace.loss(), 0);
    EXPECT_EQ(pace.halts().at(now), 0s);
  }
}

TEST_F(OwnPaceTest, StretchedStepsAreLossButNoHalts) {
  for (const Duration work : {Duration(300us), Duration(30ms)}) {
    repeat({work, 4 * work}, 2s);
    EXPECT_NEAR(pace.lasting_loss(), 0.75, 0.05);
    EXPECT_EQ(pace.halts().at(now), 0s);
  }
}

TEST_F(OwnPaceTest, OneHaltIsNotManyHoweverLongItIs) {
  repeat({.sleep = 10ms}, 1s);
  repeat({.late = 1h}, 1ms);
  repeat({.sleep = 10ms}, 10ms);
  EXPECT_LT(pace.halts().at(now), HoldUps::many);
  EXPECT_EQ(pace.lasting_loss(), 0);

  repeat({.sleep = 900ms, .late = 200ms}, 10s);
  EXPECT_GE(pace.halts().at(now), HoldUps::many);
  repeat({.sleep = 10s, .late = 200ms}, 2min);
  EXPECT_LT(pace.halts().at(now), HoldUps::many);
}

TEST_F(OwnPaceTest, AHaltThatAThreadTellsLateDoesNotCountWithTheNext) {
  ThreadMeter other([] { return 0s; });
  pace.watch(other);
  for (const bool is_late : {true, false, true, false}) {
    other.on_sleep(now, now + 200ms);
    now += 500ms;
    if (is_late) {
      pace.step(now);
    }
    other.on_wake(now);
    pace.step(now);
    EXPECT_LE(pace.loss(), 0.61);
  }
}

TEST_F(OwnPaceTest, AnAuditionIsGivenOnce) {
  pace.begin_audition(7, now);
  EXPECT_EQ(pace.step(now), now);
  repeat({1ms, 2ms}, 1s);
  EXPECT_EQ(pace.audition().id, 7U);
  EXPECT_NEAR(pace.audition().loss, 0.5, 0.02);
  pace.begin_audition(7, now);
  EXPECT_EQ(pace.step(now), never);
}

}  // namespace
}  // namespace pluck

#include "net/round_pace.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

/// A thread whose events come evenly.
class RoundPaceTest : public testing::Test {
 protected:
  /// Returns the rounds that it takes in a second.
  int run(Duration between_events, Duration per_event, Duration per_round) {
    int rounds = 0;
    for (const Instant end = now_ + 1s; now_ < end; ++rounds) {
      const int64_t events = (now_ - taken_until_) / between_events;
      taken_until_ += events * between_events;
      now_ += per_round + events * per_event;
      const Instant rest_until = pace_.on_idle(now_);
      longest_rest_ = std::max(longest_rest_, rest_until - now_);
      now_ = std::max({now_, rest_until, taken_until_ + between_events});
      pace_.on_wake(now_);
    }
    return rounds;
  }

  Instant now_{1h};
  Instant taken_until_ = now_;
  Duration longest_rest_{};
  RoundPace pace_{now_};
};

TEST_F(RoundPaceTest, AThreadThatIsMostlyIdleNeverRests) {
  EXPECT_EQ(run(200us, 20us, 20us), 5000);
  EXPECT_EQ(longest_rest_, 0ns);
}

TEST_F(RoundPaceTest, ABusyThreadTakesItsEventsTogetherUntilTheLoadHasGone) {
  run(100us, 60us, 20us);
  EXPECT_EQ(run(100us, 60us, 20us), 1s / RoundPace::longest_beat);
  EXPECT_LT(longest_rest_, RoundPace::longest_beat);
  run(200us, 20us, 20us);
  longest_rest_ = {};
  run(200us, 20us, 20us);
  EXPECT_EQ(longest_rest_, 0ns);
}

TEST_F(RoundPaceTest, AThreadWhoseWorkFillsABeatNeverRests) {
  run(10ms, 5ms, 1ms);
  EXPECT_EQ(longest_rest_, 0ns);
}

TEST_F(RoundPaceTest, ThereIsNoRestWhileAConnectionHasMoreThanATurn) {
  run(100us, 60us, 20us);
  EXPECT_GT(pace_.on_idle(now_), now_);
  pace_.hurry(now_);
  EXPECT_EQ(pace_.on_idle(now_), now_);
  now_ += RoundPace::longest_beat;
  pace_.on_wake(now_);
  EXPECT_GT(pace_.on_idle(now_), now_);
}

}  // namespace
}  // namespace pluck

#include "trigger/sequencer/admission/scattered_backlog.h"

#include <gtest/gtest.h>

#include <vector>

namespace pluck {
namespace {

constexpr size_t modules = 64;
constexpr size_t most_triggers = ScatteredBacklog::most_windows / modules;

class ScatteredBacklogTest : public testing::Test {
 protected:
  bool offer(Duration late, bool is_favoured = false) {
    const TimeRange window{now_ - late - 1ms, now_ - late};
    if (!backlog_.has_room(window, is_favoured, now_)) {
      return false;
    }
    taken_.push_back(window);
    backlog_.add(TriggerId{taken_.size()}, window, modules);
    return true;
  }

  void fill() {
    for (size_t count = 0; count < most_triggers; ++count) {
      ASSERT_TRUE(offer(count % 2 == 0 ? 1s : 5s));
    }
  }

  const DetectorTime now_ = detector_time(1'800'000'000'000'000'000);
  ScatteredBacklog backlog_;
  std::vector<TimeRange> taken_;
};

TEST_F(ScatteredBacklogTest, TurnsAwayOnlyLateDecisionsAndOnlyUntilOneIsSaved) {
  fill();
  EXPECT_FALSE(offer(3s));
  EXPECT_TRUE(offer(400ms));
  backlog_.review(Instant{1h});
  EXPECT_TRUE(backlog_.is_refusing());

  backlog_.remove(TriggerId{1}, taken_.front());
  EXPECT_TRUE(offer(3s));
  backlog_.review(Instant{1h + 1s});
  EXPECT_FALSE(backlog_.is_refusing());
  EXPECT_FALSE(offer(7s));
  EXPECT_TRUE(offer(7s, true));
}

TEST_F(ScatteredBacklogTest, DecisionsThatCatchUpInOrderBesidePromptOnesDoNotCount) {
  for (Duration late = 9s; late > 0s; late -= 1ms) {
    ASSERT_TRUE(offer(late));
    ASSERT_TRUE(offer(0s));
  }
}

TEST_F(ScatteredBacklogTest, TriggersThatWaitForAFailedNodeCeaseToCount) {
  fill();
  backlog_.review(Instant{1h});
  EXPECT_FALSE(offer(3s));
  backlog_.review(Instant{1h + 2s});
  backlog_.remove(TriggerId{1}, taken_.front());
  fill();
  EXPECT_FALSE(offer(3s));
}

}  // namespace
}  // namespace pluck

#include "trigger/sequencer/admission/scattered_backlog.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "support/made_rows.h"

namespace pluck {
namespace {

constexpr size_t modules = 64;
constexpr size_t most_triggers = ScatteredBacklog::most_windows / modules;

class ScatteredBacklogTest : public testing::Test {
 protected:
  /// On the modules from `first`.
  bool offer(Duration late, bool is_favoured = false, uint32_t first = 0) {
    const TimeRange window{now_ - late - 1ms, now_ - late};
    ModuleList own(modules);
    std::iota(own.begin(), own.end(), ModuleId{first});
    if (!backlog_.has_room(window, own, is_favoured, now_)) {
      return false;
    }
    backlog_.add(taken_.emplace_back(one_row(TriggerId{taken_.size() + 1}, {}, own, window)));
    return true;
  }

  void stall(std::optional<size_t> module) {
    std::vector<bool> is_stalled(modules + 1);
    if (module) {
      is_stalled[*module] = true;
    }
    backlog_.note_stalled(is_stalled);
  }

  void fill() {
    for (size_t count = 0; count < most_triggers; ++count) {
      ASSERT_TRUE(offer(count % 2 == 0 ? 1s : 5s));
    }
  }

  const DetectorTime now_ = detector_time(1'800'000'000'000'000'000);
  ScatteredBacklog backlog_{modules + 1};
  std::vector<Rows> taken_;
};

TEST_F(ScatteredBacklogTest, TurnsAwayOnlyLateDecisionsAndOnlyUntilOneIsSaved) {
  fill();
  EXPECT_FALSE(offer(3s));
  EXPECT_TRUE(offer(400ms));
  backlog_.review(Instant{1h});
  EXPECT_TRUE(backlog_.is_refusing());

  backlog_.remove(taken_.front());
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

TEST_F(ScatteredBacklogTest, ADeadHostFillsOnlyTheBoundOfTheTriggersOnItsModules) {
  fill();
  stall(0);
  EXPECT_FALSE(offer(3s));
  for (size_t count = 0; count < most_triggers; ++count) {
    ASSERT_TRUE(offer(count % 2 == 0 ? 1s : 5s, false, 1));
  }
  EXPECT_FALSE(offer(3s, false, 1));
  backlog_.remove(taken_.back());
  EXPECT_FALSE(offer(3s));
  EXPECT_TRUE(offer(3s, false, 1));

  stall(std::nullopt);
  for (size_t count = 0; count <= most_triggers; ++count) {
    ASSERT_FALSE(offer(7s, false, 1));
    backlog_.remove(taken_[count]);
  }
  EXPECT_TRUE(offer(7s));
}

TEST_F(ScatteredBacklogTest, IsSureOfABatchOnlyIfAllOfItFitsOrNoneIsLate) {
  fill();
  backlog_.remove(taken_.front());
  const auto is_sure = [&](int64_t windows, Duration late) {
    return backlog_.surely_has_room({.windows = windows, .times = {now_ - late, now_}}, now_);
  };
  EXPECT_TRUE(is_sure(modules - 1, 3s));
  EXPECT_FALSE(is_sure(modules + 1, 3s));
  EXPECT_TRUE(is_sure(modules + 1, 400ms));
}

TEST_F(ScatteredBacklogTest, TriggersThatWaitForAFailedNodeCeaseToCount) {
  fill();
  backlog_.review(Instant{1h});
  EXPECT_FALSE(offer(3s));
  backlog_.review(Instant{1h + 2s});
  backlog_.remove(taken_.front());
  fill();
  EXPECT_FALSE(offer(3s));
}

}  // namespace
}  // namespace pluck

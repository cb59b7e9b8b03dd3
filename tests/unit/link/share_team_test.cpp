#include "link/share_team.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

namespace pluck {
namespace {

using testing::ElementsAre;

class ShareTeams : public testing::Test {
 protected:
  std::vector<size_t> turn(Range<size_t> own) {
    const size_t before = done.size();
    team.take_turn(own);
    return {done.begin() + static_cast<ptrdiff_t>(before), done.end()};
  }

  Instant now{1h};
  std::vector<size_t> done;
  std::function<void()> meanwhile;
  ShareTeam team{4, 8ms,
                 [this](size_t share) {
                   if (const auto other = std::exchange(meanwhile, nullptr)) {
                     other();
                   }
                   done.push_back(share);
                 },
                 [this] { return now; }};
};

TEST_F(ShareTeams, AThreadDoesOthersSharesOnlyOnceTheyAreOverdue) {
  now += 7ms;
  EXPECT_THAT(turn({2, 4}), ElementsAre(2, 3));
  EXPECT_THAT(turn({1, 1}), ElementsAre());
  now += 1ms;
  EXPECT_THAT(turn({1, 1}), ElementsAre(1, 0));
  EXPECT_THAT(turn({2, 4}), ElementsAre(2, 3));
  now += 8ms;
  EXPECT_THAT(turn({2, 4}), ElementsAre(2, 3, 0, 1));
}

TEST_F(ShareTeams, AThreadThatStallsHoldsUpOnlyTheShareInItsHand) {
  meanwhile = [this] {
    now += 1s;
    EXPECT_THAT(turn({2, 4}), ElementsAre(2, 3, 1));
  };
  team.take_turn({0, 2});
}

TEST(ShareTeam, NoTwoThreadsWorkOnOneShareAtOnce) {
  std::array<uint64_t, 2> counts{};
  std::atomic<uint64_t> all = 0;
  ShareTeam team(
      counts.size(), 0ns,
      [&](size_t share) {
        ++counts.at(share);
        ++all;
      },
      std::chrono::steady_clock::now);
  {
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&team] {
        for (int turn = 0; turn < 50'000; ++turn) {
          team.take_turn({0, 1});
        }
      });
    }
  }
  EXPECT_EQ(counts[0] + counts[1], all);
}

}  // namespace
}  // namespace pluck

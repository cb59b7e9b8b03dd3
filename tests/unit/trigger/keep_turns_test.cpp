#include "trigger/model/keep_turns.h"

#include <gmock/gmock.h>

#include <vector>

namespace pluck {
namespace {

using testing::Each;

/// By node, over nine seconds.
std::vector<int> count_turns(int64_t nodes, int64_t windows, Duration step = 10ms) {
  KeepTurns turns(nodes);
  std::vector<int> counts(nodes);
  int rounds = 0;
  for (Duration time{}; time < 9s; time += step) {
    rounds += turns.advance(step, windows, [&](uint32_t node) { ++counts.at(node); }) ? 1 : 0;
  }
  EXPECT_EQ(rounds, counts.back());
  return counts;
}

TEST(KeepTurns, AreFewerOnlyWithVeryManyNodesOrWithManyUnderLoad) {
  EXPECT_THAT(count_turns(30, 0), Each(90));
  EXPECT_THAT(count_turns(30, 100'000), Each(90));
  EXPECT_THAT(count_turns(150, 4000), Each(90));
  EXPECT_THAT(count_turns(150, 100'000), Each(45));
  EXPECT_THAT(count_turns(1500, 0), Each(40));
  EXPECT_THAT(count_turns(1500, 100'000), Each(40));
}

TEST(KeepTurns, APauseOfTheLeaderCostsOneTurnEach) {
  EXPECT_THAT(count_turns(150, 0, 3s), Each(3));
  EXPECT_THAT(count_turns(150, 100'000, 3s), Each(3));
}

}  // namespace
}  // namespace pluck

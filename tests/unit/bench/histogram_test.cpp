#include "core/histogram.h"

#include <gtest/gtest.h>

#include "bench/dice.h"

namespace pluck {
namespace {

TEST(Histogram, ACoarseOneLessItsEarlierSelfHasOnlyTheLaterLengths) {
  CoarseHistogram lengths;
  lengths.add(3s);
  const CoarseHistogram earlier = lengths;
  lengths.add(1ms);
  lengths.add(21ms);
  lengths.subtract(earlier);
  EXPECT_EQ(lengths.count(), 2);
  EXPECT_EQ(lengths.mean(), 11ms);
  EXPECT_EQ(lengths.count_below(Duration{1 << 20}), 1);
  EXPECT_GE(lengths.max(), 21ms);
  EXPECT_LE(lengths.max(), 21'000us * 9 / 8);
}

TEST(Histogram, QuantilesAreNeverLowAndUnderOnePercentHigh) {
  Dice dice(1, 0);
  std::vector<Duration> lengths;
  std::array<Histogram, 2> halves;
  for (size_t i = 0; i < 10'000; ++i) {
    lengths.push_back(from_seconds(dice.log_normal(1e-4, 4)));
    halves[i % 2].add(lengths.back());
  }
  std::ranges::sort(lengths);
  Histogram& all = halves[0];
  all.add(halves[1]);
  EXPECT_EQ(all.count(), lengths.size());
  EXPECT_EQ(all.max(), lengths.back());
  for (size_t i = 0; i < lengths.size(); i += 7) {
    const Duration found = all.quantile((static_cast<double>(i) + 0.5) / 10'000);
    ASSERT_GE(found, lengths[i]);
    ASSERT_LE(found, lengths[i] + lengths[i] / 100);
  }
}

TEST(Histogram, OneSlowWaitInAHundredIsNotTheP99ButTwoAre) {
  Histogram waits;
  for (int i = 0; i < 99; ++i) {
    waits.add(1ms);
  }
  waits.add(1s);
  EXPECT_LT(waits.quantile(0.99), 2ms);
  waits.add(1s);
  EXPECT_EQ(waits.quantile(0.99), 1s);
}

TEST(Histogram, NothingAndNegativeLengthsAreZero) {
  Histogram waits;
  EXPECT_EQ(waits.quantile(0.5), 0s);
  waits.add(-5ms);
  EXPECT_EQ(waits.quantile(0.5), 0s);
  EXPECT_EQ(waits.count(), 1);
}

}  // namespace
}  // namespace pluck

#include <gmock/gmock.h>

#include "self_trigger/burst_watch.h"
#include "self_trigger/gap_list.h"
#include "self_trigger/muting.h"

namespace pluck {
namespace {

constexpr Geometry detector{.modules = 4, .links_per_module = 2, .channels = 16, .sample_period = 1us};
constexpr DetectorTime origin{1000s};

TEST(Muting, LetsAScreamingChannelThroughOnlyAtItsOnset) {
  Muting muting(detector);
  std::vector<int> admitted(7);
  for (Duration time{}; time < 7s; time += time < 3s ? 1ms : 100ms) {
    admitted.at(time / 1s) += muting.admits({origin + time, 5}, 10) ? 1 : 0;
    ASSERT_TRUE(time % 100ms != 0s || muting.admits({origin + time, 6}, 10));
  }
  EXPECT_THAT(admitted, testing::ElementsAre(10, 0, 0, 0, 10, 10, 10));
  EXPECT_THAT(muting.muted_since(origin), testing::ElementsAre(5));
  EXPECT_THAT(muting.muted_since(origin + 3s), testing::IsEmpty());
}

TEST(BurstWatch, CountsAChannelOnce) {
  BurstWatch watch(detector);
  for (Duration time{}; time < 30s; time += 10ms) {
    ASSERT_FALSE(watch.add({origin + time, 7}, 4));
  }
  EXPECT_EQ(watch.count(), 1);
}

TEST(BurstWatch, CountsALinkForHalfABurst) {
  BurstWatch watch(detector);
  for (uint32_t wire = 0; wire < 16; ++wire) {
    ASSERT_FALSE(watch.add({origin, wire}, 4));
  }
  EXPECT_FALSE(watch.add({origin, 16}, 4));
  EXPECT_TRUE(watch.add({origin, 32}, 4));
}

TEST(BurstWatch, CountsTenSecondsAndNothingThatADumpHas) {
  BurstWatch watch(detector);
  EXPECT_FALSE(watch.add({origin, 0}, 3));
  EXPECT_FALSE(watch.add({origin + 6s, 16}, 3));
  EXPECT_FALSE(watch.add({origin + 11s, 32}, 3));
  EXPECT_TRUE(watch.add({origin + 15s, 48}, 3));
  watch.forget_before(origin + 20s);
  EXPECT_FALSE(watch.add({origin + 19s, 64}, 3));
  EXPECT_EQ(watch.count(), 0);
}

TEST(GapList, CoversEveryGapWithinItsLimit) {
  GapList list;
  const auto gap_of = [](uint32_t number) {
    return TimeRange{origin + number * 2ms, origin + number * 2ms + 1ms};
  };
  for (uint32_t number = 0; number < 5000; ++number) {
    list.add(gap_of(number), Range<ModuleId>{ModuleId{number % 20}, ModuleId{number % 20 + 1}});
  }
  const std::vector<SearchGap> gaps = list.within({origin, origin + 1min});
  EXPECT_LE(gaps.size(), max_search_gaps);
  for (uint32_t number = 0; number < 5000; ++number) {
    ASSERT_TRUE(std::ranges::any_of(gaps, [&](const SearchGap& gap) {
      return (gap.during & gap_of(number)) == gap_of(number) && gap.modules.contains(ModuleId{number % 20});
    }));
  }
}

}  // namespace
}  // namespace pluck

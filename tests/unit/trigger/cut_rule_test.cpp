#include "trigger/freeing/cut_rule.h"

#include <gtest/gtest.h>

namespace pluck {
namespace {

TEST(CutRule, WhileTheArchiveIsOutNoVolumeTakesMuchOverAnEighthOfTheDisks) {
  constexpr uint64_t disks = uint64_t{100} << 30;
  for (const uint64_t seconds_to_fill : {100, 3600, 1'000'000}) {
    const uint64_t each_second = disks / seconds_to_fill;
    CutFacts open{.longest = 10min, .triggers = 1, .room = disks, .waiting = 1};
    for (; open.room >= each_second; open.room -= each_second) {
      open.age += 1s;
      open.bytes += each_second;
      ASSERT_LE(open.bytes, disks / 8 + 2 * each_second) << seconds_to_fill;
      if (is_time_to_cut(open)) {
        open.age = {};
        open.bytes = 0;
        ++open.waiting;
      }
    }
    EXPECT_LE(open.waiting, max_logged_volumes);
  }
}

TEST(CutRule, FullDisksCutEvenASmallVolumeButDoNotFillTheListWithIdleOnes) {
  EXPECT_TRUE(is_time_to_cut({.age = 1s, .longest = 10min, .bytes = 9000, .triggers = 1, .waiting = 1}));
  EXPECT_FALSE(is_time_to_cut({.age = 1min, .longest = 10min, .bytes = 9000, .waiting = 2}));
  EXPECT_TRUE(is_time_to_cut({.age = 10min, .longest = 10min, .room = UINT64_MAX, .waiting = 1}));
}

TEST(CutRule, VeryManyTriggersMakeAVolumeUnlessTheArchiveIsOut) {
  const auto is_cut = [](uint64_t triggers, size_t waiting) {
    return is_time_to_cut(
        {.age = 30s, .longest = 10min, .triggers = triggers, .room = UINT64_MAX, .waiting = waiting});
  };
  EXPECT_FALSE(is_cut(29'999'999, 1));
  EXPECT_TRUE(is_cut(30'000'000, 7));
  EXPECT_FALSE(is_cut(30'000'000, 8));
}

}  // namespace
}  // namespace pluck

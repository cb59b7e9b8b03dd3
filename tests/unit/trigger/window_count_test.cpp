#include "trigger/model/window_count.h"

#include <gtest/gtest.h>

#include "support/sim_loop.h"

namespace pluck {
namespace {

void expect_union(const WindowCount& count, const std::vector<SampleRange>& windows, SampleRange within,
                  size_t most) {
  SampleSet all;
  for (const SampleRange window : windows) {
    all.add(window & within);
  }
  int64_t size = 0;
  for (const SampleRange range : all.ranges) {
    size += range.size();
  }
  EXPECT_EQ(count.covered(within), size);
  all.ranges.resize(std::min(most, all.ranges.size()));
  EXPECT_TRUE(count.stretches(within, most) == all.ranges);
}

TEST(WindowCount, EqualsTheUnionWhileItChangesBetweenListAndTree) {
  for (uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    SimRandom random(seed);
    const auto frames = [&](uint64_t below) {
      return frame_samples * static_cast<int64_t>(random.below(below));
    };
    const auto any_range = [&] {
      const SampleIndex begin{frames(uint64_t{256} << (seed * 3 / 2))};
      return SampleRange{begin, begin + frame_samples + frames(random.chance(0.01) ? 5000 : 8)};
    };
    WindowCount count;
    std::vector<SampleRange> windows;
    for (const size_t goal : {2 * WindowCount::most_listed, 10L, WindowCount::most_listed + 1, 0L}) {
      while (windows.size() != goal) {
        if (windows.empty() || random.chance(windows.size() < goal ? 0.8 : 0.2)) {
          count.add(windows.emplace_back(any_range()));
        } else {
          std::swap(windows[random.below(windows.size())], windows.back());
          count.remove(windows.back());
          windows.pop_back();
        }
        if (random.chance(0.05)) {
          expect_union(count, windows, all_time, SIZE_MAX);
          expect_union(count, windows, {any_range().begin, any_range().end}, random.below(20));
        }
      }
    }
    EXPECT_EQ(count.total_length(), 0);
  }
}

}  // namespace
}  // namespace pluck

#include "trigger/sequencer/admission/time_cover.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace pluck {
namespace {

RC_GTEST_PROP(TimeCover, HasTheUnionOfItsWindowsAndLessThanTwoCellsMoreForEachOfItsRanges, ()) {
  constexpr int64_t cell = 8;
  TimeCover cover(cell);
  std::vector<SampleRange> windows;
  for (int step = 0; step < 100; ++step) {
    if (!windows.empty() && *rc::gen::arbitrary<bool>()) {
      const auto removed = windows.begin() + *rc::gen::inRange<int64_t>(0, std::ssize(windows));
      cover.add(*removed, -1);
      windows.erase(removed);
    } else {
      const SampleIndex begin{*rc::gen::inRange<int64_t>(0, 500)};
      cover.add(windows.emplace_back(SampleRange{begin, begin + *rc::gen::inRange<int64_t>(0, 30)}), 1);
    }
    SampleSet exact;
    std::ranges::for_each(windows, [&](SampleRange window) { exact.add(window); });
    RC_ASSERT(cover.size() >= length_of(exact));
    RC_ASSERT(cover.size() <= length_of(exact) + 2 * (cell - 1) * std::ssize(exact.ranges));
  }
}

}  // namespace
}  // namespace pluck

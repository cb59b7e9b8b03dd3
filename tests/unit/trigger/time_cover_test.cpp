#include "trigger/sequencer/admission/time_cover.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace pluck {
namespace {

SampleRange frames(int64_t from, int64_t to) {
  return {SampleIndex{from * frame_samples}, SampleIndex{to * frame_samples}};
}

RC_GTEST_PROP(TimeCover, HasAtLeastTheUnionOfItsWindowsAndAtMostTheirLengthsAndHoles, ()) {
  constexpr int64_t hole = 4 * frame_samples;
  const auto any_below = [](int64_t end) { return *rc::gen::resize(100, rc::gen::inRange<int64_t>(0, end)); };
  TimeCover cover(hole);
  std::vector<std::pair<TimeCover::Outline, std::vector<SampleRange>>> batches;
  for (int step = 0; step < 100; ++step) {
    if (!batches.empty() && *rc::gen::arbitrary<bool>()) {
      const auto removed = batches.begin() + any_below(std::ssize(batches));
      cover.remove(removed->first);
      batches.erase(removed);
    } else {
      auto& [outline, windows] = batches.emplace_back();
      for (int64_t rows = any_below(10); rows > 0; --rows) {
        const int64_t begin = any_below(500);
        cover.extend(outline, windows.emplace_back(frames(begin, begin + any_below(30))));
      }
      cover.add(outline);
    }
    SampleSet exact;
    int64_t most = 0;
    for (const auto& [outline, windows] : batches) {
      for (const SampleRange window : windows) {
        exact.add(window);
        most += window.size() + hole;
      }
    }
    RC_ASSERT(cover.most_size() >= length_of(exact));
    RC_ASSERT(cover.size() >= length_of(exact));
    RC_ASSERT(cover.size() <= most);
  }
}

TEST(TimeCover, TwoBusyStreamsTakeTheirOwnTimesAndNotWhatLiesBetween) {
  TimeCover cover(4 * frame_samples);
  for (int64_t frame = 0; frame < 100; ++frame) {
    TimeCover::Outline outline;
    for (int row = 0; row < 32; ++row) {
      cover.extend(outline, frames(frame, frame + 3));
      cover.extend(outline, frames(frame + 50'000, frame + 50'003));
    }
    cover.add(outline);
  }
  EXPECT_EQ(cover.size(), 2 * 102 * frame_samples);
}

}  // namespace
}  // namespace pluck

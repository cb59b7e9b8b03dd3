#include "recall/folder_threads.h"

#include <gmock/gmock.h>

#include <future>
#include <random>

namespace pluck {
namespace {

namespace fs = std::filesystem;

TEST(FolderThreads, AFolderThatHangsIsPassedOverAndWaitedForOnlyIfNoOtherWillDo) {
  std::promise<void> mended;
  FolderThreads threads([] {});
  std::vector<std::string> answers;
  const auto ask = [&, is_mended = mended.get_future().share()](const std::string& wanted) {
    const auto name = [is_mended](Shelves& shelves) {
      if (shelves.folder() == "hangs") {
        is_mended.wait();
      }
      return shelves.folder().native();
    };
    threads.ask<std::string>(
        std::array<fs::path, 2>{"hangs", "works"}, 1h,
        {name, [wanted](const fs::path& /*folder*/, const Result<std::string>& got) { return got == wanted; },
         [&answers, wanted] { answers.push_back(wanted); }});
  };
  const auto await = [&](size_t count) {
    for (; answers.size() < count; std::this_thread::sleep_for(1ms)) {
      threads.step();
    }
  };
  ask("hangs");
  ask("works");
  await(1);
  ask("works");
  await(2);
  mended.set_value();
  await(3);
  EXPECT_THAT(answers, testing::ElementsAre("works", "works", "hangs"));
}

TEST(LastBegunBy, AgreesWithAPlainSearchAndLooksAtFewVolumes) {
  std::mt19937 random(1);
  for (int story = 0; story < 2000; ++story) {
    const uint32_t damaged_in_eight = random() % 8;
    std::vector<std::optional<PageNumber>> beginnings(random() % 4096);
    PageNumber last;
    for (std::optional<PageNumber>& beginning : beginnings) {
      last = last + random() % 3;
      beginning = random() % 8 < damaged_in_eight ? std::nullopt : std::optional(last);
    }
    const PageNumber page{random() % (last.value + 2)};
    std::optional<size_t> expected;
    for (size_t place = 0; place < beginnings.size(); ++place) {
      expected = beginnings[place] && beginnings[place] <= page ? place : expected;
    }
    size_t looks = 0;
    ASSERT_EQ(
        last_begun_by(page, beginnings.size(), [&](size_t place) { return ++looks, beginnings[place]; }),
        expected);
    ASSERT_TRUE(damaged_in_eight > 0 || looks <= 12);
  }
}

}  // namespace
}  // namespace pluck

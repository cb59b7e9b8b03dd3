#include "trigger/shard/planning/coverage.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace pluck {
namespace {

int64_t below(int64_t limit) {
  return *rc::gen::resize(100, rc::gen::inRange<int64_t>(0, limit));
}

/// Its slots have 32 samples.
Config small_config() {
  Config config{.detector = {2, 1, 1, 50us}};
  config.buffer = 500ms;
  return config;
}

TEST(Coverage, NamesTheLastTaskAssignedToEachSample) {
  EXPECT_TRUE(rc::check([] {
    Coverage coverage(small_config());
    std::vector<TaskPtr> tasks;
    while (tasks.size() < 3) {
      coverage.add_task(tasks.emplace_back(new Task));
    }
    std::vector models(2, std::vector<const Task*>(400));
    for (int turn = 0; turn < 200; ++turn) {
      const ModuleId module(below(2));
      std::vector<const Task*>& model = models[module.value];
      const SampleIndex begin{below(380)};
      const Task& task = *tasks[below(3)];
      for (SampleRange rest{begin, begin + 1 + below(20)}; !rest.empty();) {
        const Coverage::Stretch stretch = coverage.first_stretch(module, rest);
        RC_ASSERT(bool{stretch.range.begin == rest.begin && !stretch.range.empty() &&
                       stretch.range.end <= rest.end});
        const bool replaces = stretch.task == nullptr || below(2) == 0;
        for (SampleIndex sample = rest.begin; sample < stretch.range.end; ++sample) {
          RC_ASSERT(bool{model[sample.value] == stretch.task});
          model[sample.value] = replaces ? &task : model[sample.value];
        }
        if (replaces) {
          coverage.assign(stretch.range, task);
        }
        rest.begin = stretch.range.end;
      }
    }
  }));
}

TEST(Coverage, DoesNotTakeOneTurnOfTheRingOrModuleForAnother) {
  Coverage coverage(small_config());
  const TaskPtr task = new Task;
  coverage.add_task(task);
  const SampleRange range{SampleIndex{10}, SampleIndex{20}};
  const auto assign = [&] { coverage.assign(coverage.first_stretch(ModuleId{0}, range).range, *task); };
  assign();
  EXPECT_NE(coverage.first_stretch(ModuleId{0}, range).task, nullptr);
  EXPECT_EQ(coverage.first_stretch(ModuleId{1}, range).task, nullptr);
  for (int64_t later = 32; later <= 65536; later += 32) {
    assign();
    ASSERT_EQ(coverage.first_stretch(ModuleId{0}, {range.begin + later, range.end + later}).task, nullptr);
  }
  assign();
  coverage.forget_before(never);
  EXPECT_EQ(coverage.first_stretch(ModuleId{0}, range).task, nullptr);
}

TEST(Coverage, AWindowFromAnEarlierTurnOfTheRingLeavesOtherModulesAlone) {
  Coverage coverage(small_config());
  const TaskPtr task = new Task;
  coverage.add_task(task);
  const SampleRange recent{SampleIndex{65546}, SampleIndex{65556}};
  coverage.assign(coverage.first_stretch(ModuleId{0}, recent).range, *task);
  for (SampleIndex begin{10}; begin < recent.begin; begin = begin + 32) {
    coverage.assign(coverage.first_stretch(ModuleId{1}, {begin, begin + 5}).range, *task);
    const Coverage::Stretch stretch = coverage.first_stretch(ModuleId{0}, recent);
    ASSERT_TRUE(stretch.task != nullptr && stretch.range == recent);
  }
}

}  // namespace
}  // namespace pluck

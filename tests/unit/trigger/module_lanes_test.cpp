#include "trigger/planning/module_lanes.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace pluck {
namespace {

class ModuleLanesTest : public testing::Test {
 protected:
  static constexpr Geometry detector{150, 10, 1, 1us};

  /// For a tenth of a second, the given part of each module's samples is fetched.
  void play(const std::function<double(uint32_t)>& part_of, Duration heavy_delay = 0s) {
    for (ModuleId module; module.value < detector.modules; ++module) {
      lanes_.count({module, {{SampleIndex{0}, SampleIndex{std::llround(part_of(module.value) * 1e5)}}}});
    }
    lanes_.review(now_ += 100ms, heavy_delay);
  }
  void idle(Duration length, Duration heavy_delay = 0s) {
    for (; length > 0s; length -= 100ms) {
      play([](uint32_t /*module*/) { return 0; }, heavy_delay);
    }
  }
  static double hot(uint32_t module) { return module < 5 ? 1 : 0.003; }

  size_t modules_in(Lane lane) const {
    size_t count = 0;
    for (ModuleId module; module.value < detector.modules; ++module) {
      count += lanes_.of(module) == lane ? 1 : 0;
    }
    return count;
  }

  Instant now_;
  ModuleLanes lanes_{detector, now_};
};

TEST_F(ModuleLanesTest, AHotRegionIsHeavyUntilASecondAfterItEnds) {
  play(hot);
  idle(900ms);
  EXPECT_EQ(modules_in(Lane::heavy), 5);
  idle(100ms);
  EXPECT_EQ(modules_in(Lane::heavy), 0);
}

TEST_F(ModuleLanesTest, ModulesStayHeavyWhileTheirLaneIsBehind) {
  play(hot);
  idle(5s, 1s);
  EXPECT_EQ(modules_in(Lane::heavy), 5);
}

TEST_F(ModuleLanesTest, ZipfTrafficHasNoHeavyModuleAtAnyRate) {
  for (int step = -12; step < 40; ++step) {
    const double windows_on_first = std::exp2(step / 4.0);
    play([&](uint32_t module) { return 1 - std::exp(-windows_on_first / (module + 1)); });
    EXPECT_EQ(modules_in(Lane::heavy), 0) << windows_on_first;
  }
}

TEST_F(ModuleLanesTest, NeitherALoneTriggerNorAnEvenLoadIsHeavy) {
  play([](uint32_t module) { return module == 7 ? 0.01 : 0; });
  play([](uint32_t /*module*/) { return 1; });
  EXPECT_EQ(modules_in(Lane::heavy), 0);
}

TEST_F(ModuleLanesTest, OnlyASlowModuleTakesPriorityAndLargeTriggersOutOfTheirLanes) {
  play(hot);
  lanes_.note_slow(ModuleId{1}, now_);
  for (const Lane lane : {Lane::priority, Lane::small, Lane::large}) {
    EXPECT_EQ(lanes_.of(ModuleId{0}, lane), lane == Lane::small ? Lane::heavy : lane);
    EXPECT_EQ(lanes_.of(ModuleId{1}, lane), Lane::slow);
  }
  idle(2s);
  EXPECT_EQ(modules_in(Lane::slow), 0);
}

}  // namespace
}  // namespace pluck

#include <gtest/gtest.h>

#include "trigger/planning/planner.h"

namespace pluck {
namespace {

constexpr ModuleId first{0};
constexpr ModuleId second{1};

/// A planner with two modules, both of which a builder has just handed back.
class SlowLane : public testing::Test {
 protected:
  SlowLane() { run_job({.deferred = {first, second}}); }

  /// Plans a trigger on both modules, whose jobs each take a second and end with `result`.
  void run_job(const JobResult& result) {
    const SampleIndex begin{100 * ++triggers_};
    PlanningInput input{.now = now_};
    for (const Lane lane : all_lanes) {
      input.loads[lane].has_room = true;
    }
    input.wishes.push_back({trigger_id(RunNumber{1}, triggers_), {begin, begin + 10}, {first, second}});
    planner_.run(input, output_);

    now_ += 1s;
    PlanningInput results{.now = now_};
    for (const Order& order : output_.orders) {
      results.finished.push_back({order, result});
    }
    planner_.run(results, output_);
  }

  const std::vector<Lane>& lanes() const { return output_.module_lanes; }

 private:
  Config config_{.detector = {2, 1, 1, 1us}, .nodes = {{.role = Role::builder}}};
  Instant now_{1h};
  int64_t triggers_ = 0;
  Planner planner_{config_, now_};
  PlanningOutput output_;
};

TEST_F(SlowLane, ABacklogAloneKeepsNoModuleInIt) {
  run_job({});
  EXPECT_EQ(lanes(), std::vector({Lane::slow, Lane::slow}));
  run_job({});
  EXPECT_EQ(lanes(), std::vector({Lane::small, Lane::small}));
}

TEST_F(SlowLane, ALaggardStaysWithoutTheModulesThatShareItsJobs) {
  for (int job = 0; job < 5; ++job) {
    run_job({.lagging = {second}});
  }
  EXPECT_EQ(lanes(), std::vector({Lane::small, Lane::slow}));
}

}  // namespace
}  // namespace pluck

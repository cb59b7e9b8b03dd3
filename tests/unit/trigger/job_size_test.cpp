#include <gtest/gtest.h>

#include "trigger/planning/planner.h"

namespace pluck {
namespace {

/// The largest job for 10 MB of separate windows of 100 kB, with `backlog` bytes unfinished.
uint64_t largest_job(const std::string& storage_host, uint64_t backlog) {
  Config config{.detector = {1, 1, 50, 1us}};
  config.buffer = 1s;
  config.nodes.assign(101, {.role = Role::builder, .host = "one"});
  config.nodes.back() = {.role = Role::storage, .host = storage_host};

  PlanningInput input;
  input.loads[Lane::small] = {.has_room = true, .backlog = backlog};
  for (int64_t number = 1; number <= 100; ++number) {
    const SampleIndex begin{2000 * number};
    input.wishes.push_back({trigger_id(RunNumber{1}, number), {begin, begin + 1000}, {ModuleId{0}}});
  }
  PlanningOutput output;
  Planner(config, input.now).run(input, output);
  return std::ranges::max(output.orders, {}, &Order::bytes).bytes;
}

TEST(JobSize, IsSmallBetweenHostsWhileTheBuildersKeepUp) {
  EXPECT_LE(largest_job("other", 0), 700'000);
}

TEST(JobSize, IsFullWithABacklog) {
  EXPECT_GE(largest_job("other", 1'000'000'000), 2'000'000);
}

TEST(JobSize, IsFullOnOneHost) {
  EXPECT_GE(largest_job("one", 0), 2'000'000);
}

}  // namespace
}  // namespace pluck

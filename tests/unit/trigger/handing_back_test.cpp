#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "trigger/planning/planner.h"

namespace pluck {
namespace {

/// A trigger of 40 MB on two modules, whose jobs take longer than the ring.
class HandingBack : public testing::Test {
 protected:
  static Config config() {
    Config config{.detector = {2, 1, 50, 1us}};
    config.buffer = 1s;
    config.nodes = {{.role = Role::builder}};
    return config;
  }

  /// Returns the jobs.
  std::vector<Order> wish() {
    PlanningInput input{.wishes = {wish_}};
    run(input, 0s);
    std::vector<Order> orders = output_.orders;
    input = {};
    run(input, 1s);
    std::ranges::copy(output_.orders, std::back_inserter(orders));
    return orders;
  }

  void finish(const std::vector<Order>& orders, const std::function<void(const Order&, JobResult&)>& spoil) {
    PlanningInput input;
    for (const Order& order : orders) {
      JobResult result{.packs = {{.blob = {.id = {1, order.job.number.value}, .size = 1}}}};
      spoil(order, result);
      input.finished.push_back({order, result});
    }
    run(input, 10s);
  }

  void run(PlanningInput& input, Duration later) {
    input.now = now_ += later;
    planner_.run(input, output_);
  }

  static uint64_t bytes_of(const std::vector<Order>& orders) {
    return std::accumulate(orders.begin(), orders.end(), uint64_t{0},
                           [](uint64_t sum, const Order& order) { return sum + order.bytes; });
  }

  Wish wish_{trigger_id(RunNumber{1}, 1), {SampleIndex{0}, SampleIndex{200'000}}, {ModuleId{0}, ModuleId{1}}};
  Instant now_ = Instant{} + 1h;
  Planner planner_{config(), now_};
  PlanningOutput output_;
};

TEST_F(HandingBack, OnlyTheSpoiledJobsAreFetchedAgain) {
  const std::vector<Order> first = wish();
  ASSERT_EQ(bytes_of(first), 40'000'000);
  finish(first, [&](const Order& order, JobResult& result) {
    const ModuleRanges& wanted = order.job.wanted.front();
    if (order.job.number == first[3].job.number) {
      result.deferred = {wanted.module};
    } else if (order.job.number == first[6].job.number) {
      result.gaps = {{LinkId{wanted.module.value}, wanted.ranges.front(), GapReason::not_arrived}};
    }
  });
  ASSERT_EQ(output_.handed_back, std::vector{wish_.id});

  const std::vector<Order> second = wish();
  EXPECT_EQ(bytes_of(second), first[3].bytes + first[6].bytes);
  finish(second, [](const Order&, JobResult&) {});
  ASSERT_EQ(output_.records.size(), 1);
  std::set<BlobId> packs;
  for (const auto& [list, count] : output_.records[0].lists) {
    std::ranges::transform(std::span(*list).first(count), std::inserter(packs, packs.end()),
                           [](const PackRef& pack) { return pack.blob.id; });
  }
  EXPECT_EQ(packs.size(), first.size() - 2 + second.size());
  EXPECT_TRUE(output_.records[0].missing.empty());
}

}  // namespace
}  // namespace pluck

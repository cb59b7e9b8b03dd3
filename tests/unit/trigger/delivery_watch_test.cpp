#include "trigger/shard/dispatch/delivery_watch.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

/// Each of three nodes has one module of one link.
class DeliveryWatchTest : public testing::Test {
 protected:
  Order order(uint32_t node, int64_t samples) {
    return {.job = {.wanted = {{ModuleId{node}, {{SampleIndex{0}, SampleIndex{samples}}}}}},
            .task = ++tasks_};
  }
  void deliver(const Order& order) { watch_.on_report(order, {}, now_); }
  void fail(Order order, Duration after = 500ms) {
    const LinkId link{order.job.wanted.front().module.value};
    order.missing = {{{link, link + 1}}};
    watch_.on_report(order, std::array{Part{.unanswered = order.missing}}, now_ += after);
    watch_.judge(link.value, now_);
    watch_.test_path(link.value, now_, [](const Bytes& /*payload*/) { return true; });
  }
  bool gives_up(const Order& order) const { return !watch_.given_up_in(order).empty(); }

  Config config_{
      .detector = {3, 1, 1, 1us}, .buffer = 10s, .nodes = sim_nodes({{Role::link, 3}, {Role::readout, 3}})};
  DeliveryWatch watch_{config_};
  Instant now_{1s};
  TaskNumber tasks_;
};

TEST_F(DeliveryWatchTest, OnlyWhatIsLargerThanAllThatArrivesIsGivenUpAndOnlyAfterAWholeBuffer) {
  const Order large = order(0, 1000);
  fail(large);
  for (const Instant end = now_ + config_.ring_length(); now_ < end; fail(large)) {
    ASSERT_FALSE(gives_up(large));
    deliver(order(0, 10));
  }
  EXPECT_TRUE(gives_up(large));
  EXPECT_TRUE(gives_up(order(0, 11)));
  EXPECT_FALSE(gives_up(order(0, 10)));
  EXPECT_FALSE(gives_up(order(1, 1000)));

  now_ += 1s;
  deliver(large);
  EXPECT_FALSE(watch_.judge(0, now_).failing_since);
  EXPECT_FALSE(gives_up(order(0, 2000)));
}

TEST_F(DeliveryWatchTest, ANodeThatDeliversEachTaskInTheEndIsNeverGivenUp) {
  for (int task = 0; task < 100; ++task) {
    const Order next = order(0, 1000 + task);
    for (int tries = 0; tries < 8; ++tries) {
      fail(next);
    }
    ASSERT_FALSE(watch_.judge(0, now_).is_given_up);
    deliver(next);
  }
}

TEST_F(DeliveryWatchTest, ANodeThatDeliversAsMuchOrAPackOfManyPacketsIsOnlySlow) {
  for (const auto& [owed_samples, samples] : {std::pair{100, 100}, {1'000'000, 10'000}}) {
    const Order owed = order(0, owed_samples);
    Part part{.links = {{{LinkId{0}, LinkId{1}}}}};
    part.pack.blob.size = samples;
    for (int tries = 0; tries < 100; ++tries) {
      fail(owed);
      watch_.on_report(order(0, samples), {&part, 1}, now_);
    }
    EXPECT_FALSE(watch_.judge(0, now_).failing_since);
    EXPECT_FALSE(gives_up(owed));
  }
}

TEST_F(DeliveryWatchTest, ANodeThatEchoesALargePacketIsNeverGivenUp) {
  const Order owed = order(0, 1000);
  for (int tries = 1; tries <= 200; ++tries) {
    fail(owed);
    ASSERT_FALSE(gives_up(owed));
    if (tries % 10 == 0) {
      watch_.on_echo(0);
    }
  }
  EXPECT_TRUE(watch_.judge(0, now_).failing_since);
}

TEST_F(DeliveryWatchTest, StallsDoNotUseUpTheWait) {
  const Order owed = order(0, 1000);
  for (int stall = 0; stall < 5; ++stall) {
    fail(owed, 1min);
  }
  EXPECT_FALSE(gives_up(owed));
}

TEST_F(DeliveryWatchTest, SeveralNodesAreGivenUpOnlyIfAnotherDelivers) {
  const std::array owed{order(0, 1000), order(1, 1000)};
  for (int tries = 0; tries < 100; ++tries) {
    fail(owed.at(tries % 2));
  }
  EXPECT_FALSE(gives_up(owed[0]));
  deliver(order(2, 1000));
  fail(owed[0]);
  EXPECT_FALSE(gives_up(owed[0])) << "the wait was used up while the builders were at fault";
  for (int tries = 0; tries < 30; ++tries) {
    fail(owed[0]);
  }
  EXPECT_TRUE(gives_up(owed[0]));
}

}  // namespace
}  // namespace pluck

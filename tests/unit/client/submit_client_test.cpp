#include "client/submit_client.h"

#include <gmock/gmock.h>

#include <future>

#include "support/loopback_cluster.h"

namespace pluck {
namespace {

TEST(SubmitClient, FewLargeDecisionsMakeTheCallerWaitToo) {
  const LoopbackCluster cluster(Role::trigger, 3);
  const std::unique_ptr<SubmitClient> client = SubmitClient::start(cluster.config, {}).value();
  const Submission large{0, {.after = 1us, .selector = ActiveModules{std::vector<Hit>(max_hits)}}};
  const auto mebibytes = [&](size_t count) {
    return std::vector((count << 20) / (max_hits * sizeof(Hit)), large);
  };
  EXPECT_TRUE(client->submit(mebibytes(240)));
  EXPECT_FALSE(client->submit(mebibytes(24), std::chrono::steady_clock::now() + 100ms));
}

TEST(SubmitClient, NoCallWaitsForNodesThatRefuseIt) {
  struct Idle : Machine {
    bool on_message(Peer /*peer*/, const Message& /*message*/) override { return true; }
    Instant step() override { return never; }
  };
  const LoopbackCluster cluster(Role::trigger, 1);
  Config edited = cluster.config;
  ++edited.detector.modules;
  const std::unique_ptr<SubmitClient> client = SubmitClient::start(edited, {}).value();
  ASSERT_TRUE(client->submit({{0, {.after = 1us, .selector = AllModules{}}}}));
  std::future<bool> drained = std::async(std::launch::async, [&] { return client->drain(); });

  Idle node;
  const std::unique_ptr<SocketWorld> world = SocketWorld::create(cluster.config, NodeId{0}).value();
  run_until(*world, node, [&] { return drained.wait_for(0s) == std::future_status::ready; });
  EXPECT_FALSE(drained.get());
  EXPECT_THAT(client->lockout().value().message, testing::HasSubstr("its configuration differs"));
  EXPECT_FALSE(client->submit({{1, {.after = 1us, .selector = AllModules{}}}}));
}

TEST(SubmitClient, DrainWaitsForNoDecisionThatCameAfterIt) {
  const LoopbackCluster cluster(Role::trigger, 3);
  std::promise<void> may_finish;
  const auto on_event = [allowed = may_finish.get_future().share()](const DecisionEvent&) { allowed.wait(); };
  const std::unique_ptr<SubmitClient> client = SubmitClient::start(cluster.config, {on_event}).value();
  // An invalid decision is final without a leader, and a valid one never is.
  client->submit({{0, {.after = -1us, .selector = AllModules{}}}});
  const Instant deadline = std::chrono::steady_clock::now() + 20s;
  std::promise<void> is_draining;
  std::future<bool> drained = std::async(std::launch::async, [&] {
    is_draining.set_value();
    return client->drain(deadline);
  });
  is_draining.get_future().wait();
  EXPECT_EQ(drained.wait_for(1s), std::future_status::timeout);
  client->submit({{1, {.after = 1us, .selector = AllModules{}}}});
  may_finish.set_value();
  EXPECT_TRUE(drained.get());
  EXPECT_FALSE(client->drain(std::chrono::steady_clock::now() + 100ms));
}

}  // namespace
}  // namespace pluck

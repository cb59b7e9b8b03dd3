#include "client/submit_client.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace pluck

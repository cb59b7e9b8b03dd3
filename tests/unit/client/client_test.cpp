#include "client/client.h"

#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "support/loopback_cluster.h"

namespace pluck {
namespace {

std::atomic<int> look_ups_begun = 0;
std::atomic<int> look_ups_ended = 0;
std::array<std::atomic<bool>, 3> was_looked_up;

TEST(Client, NoLookUpIsUnderWayWithoutThreadsAndNoneIsLost) {
  LoopbackCluster cluster(Role::storage, 3);
  for (Node& node : cluster.config.nodes) {
    node.address = fmt::format("host{}", node.index);
  }
  const std::unique_ptr<Client> client = Client::connect(cluster.config).value();
  client->blobs();
  client->work_until([] { return look_ups_begun > 0; });
  EXPECT_TRUE(client->without_threads([] {
    EXPECT_EQ(look_ups_begun, look_ups_ended);
    return Result<>();
  }));
  const Instant limit = std::chrono::steady_clock::now() + 60s;
  const auto has_all = [] { return std::ranges::all_of(was_looked_up, std::identity()); };
  client->work_until([&] { return has_all() || std::chrono::steady_clock::now() > limit; });
  EXPECT_TRUE(has_all());
}

}  // namespace
}  // namespace pluck

/// Takes the place of the C library's, as a slow name server that knows nobody.
extern "C" int getaddrinfo(const char* name, const char* /*service*/, const addrinfo* /*hints*/,
                           addrinfo** /*found*/) {
  using namespace pluck;
  ++look_ups_begun;
  std::this_thread::sleep_for(50ms);
  if (const std::string_view text = name; text.starts_with("host")) {
    was_looked_up.at(text.back() - '0') = true;
  }
  ++look_ups_ended;
  return EAI_NONAME;
}

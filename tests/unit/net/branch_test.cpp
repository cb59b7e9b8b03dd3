#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "net/network_counts.h"
#include "net/socket_world.h"
#include "support/loopback_cluster.h"
#include "support/sim_world.h"

namespace pluck {
namespace {

constexpr NodeId server_id{0};
constexpr uint64_t count = 3000;

struct Number {
  static constexpr MessageKind kind = 999;
  uint64_t value = 0;
  std::string padding;
};

std::vector<uint64_t> all_numbers() {
  std::vector<uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

struct Echo : Machine {
  explicit Echo(World& own) : world(own) {}
  bool on_message(Peer peer, const Message& message) override {
    last = peer;
    ++echoed;
    world.transmit(peer, message.kind, message.body, {});
    return true;
  }
  Instant step() override { return never; }

  World& world;
  Peer last;
  uint64_t echoed = 0;
};

/// Echoes the first messages of a connection, and leaves the rest to a branch.
struct Server : Echo {
  explicit Server(World& own) : Echo(own) { branch->start(helper); }
  ~Server() override { branch->stop(); }
  Instant step() override {
    if (world.is_open(last)) {
      EXPECT_TRUE(branch->adopt(last));
    }
    return never;
  }

  std::unique_ptr<Branch> branch = world.branch("helper");
  Echo helper{branch->world()};
};

/// Passes the connection from one branch to the other, as often as it can.
struct Juggler : Echo {
  explicit Juggler(World& own) : Echo(own) {
    branches[0]->start(helpers[0]);
    branches[1]->start(helpers[1]);
  }
  ~Juggler() override {
    branches[0]->stop();
    branches[1]->stop();
  }
  Instant step() override {
    if (!std::exchange(has_begun, world.is_open(last) || has_begun) && has_begun) {
      pass_on();
    }
    return never;
  }
  void pass_on() {
    Branch& branch = *branches.at(++moves % 2);
    if (branch.adopt(last)) {
      branch.post([this, &branch, &helper = helpers.at(moves % 2), peer = last] {
        helper.after_echo = [this, &branch, peer] { branch.give_back(peer, [this] { pass_on(); }); };
      });
    }
  }

  struct Helper : Echo {
    using Echo::Echo;
    Instant step() override {
      if (after_echo && std::exchange(seen, echoed) != echoed) {
        std::exchange(after_echo, {})();
      }
      return never;
    }

    std::function<void()> after_echo;
    uint64_t seen = 0;
  };
  std::array<std::unique_ptr<Branch>, 2> branches{world.branch("one"), world.branch("other")};
  std::array<Helper, 2> helpers{Helper(branches[0]->world()), Helper(branches[1]->world())};
  bool has_begun = false;
  uint64_t moves = 0;
};

/// Runs on a branch, keeps many numbers on their way, and passes their echoes to the parent.
struct Counter : Machine {
  explicit Counter(World& parent) : branch(parent.branch("counter")) {
    branch->world().dial(server_id);
    branch->start(*this);
  }
  ~Counter() override { branch->stop(); }
  bool on_message(Peer /*peer*/, const Message& message) override {
    ++answered;
    return dispatch<Number>(message,
                            [this](const Number& number) {
                              branch->post_back([this, value = number.value] { heard.push_back(value); });
                            }) ||
           dispatch<NetworkCounts>(message, [this](const NetworkCounts& told) {
             branch->post_back([this, told] { counts = told; });
           });
  }
  Instant step() override {
    World& world = branch->world();
    for (; world.is_open(peer_of(server_id)) && sent < std::min(count, answered + 500); ++sent) {
      world.send(peer_of(server_id), Number{sent, std::string(sent * 7919 % 30'000, 'x')});
    }
    return never;
  }

  std::unique_ptr<Branch> branch;
  uint64_t sent = 0;
  uint64_t answered = 0;
  // The parent's.
  std::vector<uint64_t> heard;
  std::optional<NetworkCounts> counts;
};

class BranchTest : public testing::Test {
 protected:
  LoopbackCluster cluster{Role::storage, 2};
};

TEST_F(BranchTest, AConnectionChangesThreadsInMidStreamAndStillCounts) {
  const auto server_world = SocketWorld::create(cluster.config, server_id).value();
  Server server(*server_world);
  std::jthread serving([&] { server_world->run(server); });
  const auto world = SocketWorld::create(cluster.config, std::nullopt).value();
  Echo parent(*world);
  Counter counter(*world);
  EXPECT_TRUE(run_until(*world, parent, [&] { return counter.heard.size() == count; }));
  counter.branch->post([&] { counter.branch->world().send(peer_of(server_id), AskNetworkCounts{}); });
  EXPECT_TRUE(run_until(*world, parent, [&] { return counter.counts.has_value(); }));
  server_world->stop();
  serving.join();
  EXPECT_EQ(counter.heard, all_numbers());
  EXPECT_THAT(server.echoed, testing::AllOf(testing::Gt(0), testing::Le(500)));
  EXPECT_EQ(counter.counts.value().messages_received, count + 1);
  EXPECT_EQ(counter.counts.value().connections, 1);
}

TEST_F(BranchTest, AConnectionGoesBackAndForthBetweenBranches) {
  const auto server_world = SocketWorld::create(cluster.config, server_id).value();
  Juggler server(*server_world);
  std::jthread serving([&] { server_world->run(server); });
  const auto world = SocketWorld::create(cluster.config, std::nullopt).value();
  Echo parent(*world);
  Counter counter(*world);
  EXPECT_TRUE(run_until(*world, parent, [&] { return counter.heard.size() == count; }));
  server_world->stop();
  serving.join();
  EXPECT_EQ(counter.heard, all_numbers());
  EXPECT_GT(server.moves, 3);
  EXPECT_LE(server.echoed, 500);
}

TEST_F(BranchTest, ItGoesBackAndForthInTheSimulator) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    SimLoop loop(seed);
    SimNetwork network(loop, cluster.config);
    Juggler server(network.start(server_id));
    network.world(server_id).run(server);
    SimWorld& world = network.start(network.add_client());
    Echo parent(world);
    world.run(parent);
    const Counter counter(world);
    loop.run_until([&] { return counter.heard.size() == count; });
    EXPECT_EQ(counter.heard, all_numbers());
    EXPECT_GT(server.moves, 3);
    EXPECT_LE(server.echoed, 500);
  }
}

TEST_F(BranchTest, AConnectionChangesThreadsInTheSimulator) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    SimLoop loop(seed);
    SimNetwork network(loop, cluster.config);
    Server server(network.start(server_id));
    network.world(server_id).run(server);
    SimWorld& world = network.start(network.add_client());
    Echo parent(world);
    world.run(parent);
    const Counter counter(world);
    loop.run_until([&] { return counter.heard.size() == count; });
    EXPECT_EQ(counter.heard, all_numbers());
    EXPECT_GE(server.helper.echoed, count - 500);
  }
}

TEST_F(BranchTest, NoWorkComesBackOnceItHasStopped) {
  const auto world = SocketWorld::create(cluster.config, std::nullopt).value();
  Echo parent(*world);
  std::atomic<bool> is_posted = false;
  {
    const Counter counter(*world);
    counter.branch->post([&] {
      counter.branch->post_back([] { ADD_FAILURE(); });
      is_posted = true;
      is_posted.notify_one();
    });
    is_posted.wait(false);
  }
  bool has_passed = false;
  world->post([&] { has_passed = true; });
  EXPECT_TRUE(run_until(*world, parent, [&] { return has_passed; }));
}

}  // namespace
}  // namespace pluck

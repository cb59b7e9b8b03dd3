// The etcd nodes and the Register on real processes of etcd.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "etcd/etcd_register.h"
#include "etcd/gateway.h"
#include "etcd/run.h"
#include "format/etcd_messages.h"
#include "support/loopback_cluster.h"

namespace pluck {
namespace {

using Outcome = Register::Reply::Outcome;

const Config& with_different_addresses(Config& config) {
  config.nodes[1].address = "localhost";
  config.nodes[2].address = "127.0.0.2";
  return config;
}

class RealEtcdTest : public testing::Test, Machine {
 protected:
  RealEtcdTest() {
    for (const Node& node : config.nodes) {
      world->dial(node.id);
      start(node.index);
    }
  }
  ~RealEtcdTest() override {
    for (const Node& node : config.nodes) {
      kill_node(node.index);
    }
  }

  void start(uint32_t index) {
    const pid_t child = ::fork();
    if (child == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::close_range(3, ~0U, 0);
      spdlog::set_pattern(fmt::format("%T.%e etcd-{} %v", index));
      spdlog::error("{}", run_etcd(config, config.nodes[index]).error().message);
      ::_exit(1);
    }
    nodes.at(index) = child;
  }
  void reap(uint32_t index) {
    ::waitpid(std::exchange(nodes.at(index), 0), nullptr, 0);
    world->close(peer_of(config.nodes[index]));
  }
  void kill_node(uint32_t index) {
    if (nodes.at(index) != 0) {
      ::kill(nodes.at(index), SIGKILL);
      reap(index);
    }
  }
  void signal_etcd(uint32_t index, int signal) {
    pid_t pid = 0;
    std::ifstream(etcd_pid_file(config, config.nodes[index])) >> pid;
    ASSERT_GT(pid, 0);
    ASSERT_EQ(::kill(pid, signal), 0);
  }

  bool wait_for(const std::function<bool()>& done, Duration limit = 30s) {
    return run_until(*world, *this, done, limit);
  }
  bool ready(int count = 3) {
    is_ready = {};
    return wait_for([&] { return std::ranges::count(is_ready, true) == count; });
  }
  Register::Reply reply_to(const std::function<void(Register::Callback)>& call) {
    std::optional<Register::Reply> reply;
    call([&](Register::Reply given) { reply = std::move(given); });
    EXPECT_TRUE(wait_for([&] { return reply.has_value(); }));
    return reply.value_or(Register::Reply{});
  }
  Register::Reply try_swap(const std::string& expected, const std::string& desired) {
    return reply_to([&](auto done) { etcd->swap(expected, desired, done); });
  }
  /// Repeats the swap until it is answered, and returns the value that it leaves.
  std::string settle(const std::string& expected, const std::string& desired) {
    for (const Instant end = world->now() + 30s; world->now() < end;) {
      if (const Register::Reply reply = try_swap(expected, desired); reply.outcome != Outcome::unknown) {
        return reply.outcome == Outcome::swapped ? desired : reply.value;
      }
    }
    return "no answer";
  }
  /// Whether etcd still has the last value written, and takes the next.
  bool advances() {
    const std::string expected = std::exchange(value, std::to_string(++writes));
    return settle(expected, value) == value;
  }
  bool stays_down() {
    for (const Instant end = world->now() + 2s; world->now() < end;) {
      if (try_swap("never", "written").outcome != Outcome::unknown) {
        return false;
      }
    }
    return true;
  }
  bool starts_afresh() { return settle(std::exchange(value, ""), "lost").empty() && advances(); }
  bool leads(uint32_t index) {
    std::optional<bool> answer;
    gateway->call(index, "/v3/maintenance/status", Gateway::Json::object(), 5s, [&](const auto& reply) {
      answer = reply && text_at(*reply, "/leader") == text_at(*reply, "/header/member_id");
    });
    return wait_for([&] { return answer.has_value(); }) && *answer;
  }
  /// With a writer on its host.
  bool comes_to_lead(const Node& member) {
    for (Node& node : apart.nodes) {
      node.host = node.name;
    }
    // A look at the members comes to nothing if one of them is slow, so a new writer makes another.
    for (int writer = 0; writer == 0 || (writer < 20 && !leads(member.index)); ++writer) {
      etcd = connect_etcd(*world, apart, member.name).value();
      for (int write = 0; write < 60; ++write) {
        EXPECT_TRUE(advances());
      }
    }
    return leads(member.index);
  }

  LoopbackCluster cluster{Role::etcd, 3};
  const Config& config = with_different_addresses(cluster.config);
  std::unique_ptr<SocketWorld> world = SocketWorld::create(config, std::nullopt).value();
  std::unique_ptr<Gateway> gateway = Gateway::create(*world, config).value();
  Config apart = config;
  std::unique_ptr<Register> etcd = connect_etcd(*world, config, "here").value();
  std::array<pid_t, 3> nodes{};
  std::array<bool, 3> is_ready{};
  std::array<std::vector<std::string>, 3> alarms;
  std::string value;
  int writes = 0;

 private:
  bool on_message(Peer peer, const Message& message) override {
    dispatch<Report>(message, [&](const Report& report) {
      is_ready.at(peer.value) = report.ready;
      alarms.at(peer.value) = report.alarms;
    });
    return true;
  }
  Instant step() override {
    if (world->now() >= ask_at_) {
      ask_at_ = world->now() + 10ms;
      for (const Node& node : config.nodes) {
        world->send(peer_of(node), AskReport{});
      }
    }
    return ask_at_;
  }

  Instant ask_at_;
};

TEST_F(RealEtcdTest, SwapsOnlyFromTheExpectedValue) {
  ASSERT_TRUE(ready());
  const std::string binary("\0\xff\"a", 4);
  EXPECT_EQ(settle("something", "wrong"), "");
  EXPECT_EQ(settle("", binary), binary);
  EXPECT_EQ(settle("", "wrong"), binary);
  EXPECT_EQ(settle(binary + "b", "wrong"), binary);
  EXPECT_EQ(settle(binary, "next"), "next");
  Register::Reply read;
  for (int tries = 0; tries < 20 && read.outcome == Outcome::unknown; ++tries) {
    read = reply_to([&](auto done) { etcd->read(done); });
  }
  EXPECT_EQ(read.outcome, Outcome::seen);
  EXPECT_EQ(read.value, "next");
}

TEST_F(RealEtcdTest, TheMemberOnTheWritersHostComesToLead) {
  ASSERT_TRUE(ready());
  for (const Node& node : config.nodes) {
    EXPECT_TRUE(comes_to_lead(node)) << node.name;
  }
}

/// Its halts are too short for etcd to elect another.
TEST_F(RealEtcdTest, AMemberThatStuttersLosesTheLead) {
  ASSERT_TRUE(ready() && comes_to_lead(config.nodes[0]));
  {
    const std::jthread stutter([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        signal_etcd(0, SIGSTOP);
        std::this_thread::sleep_for(110ms);
        signal_etcd(0, SIGCONT);
        std::this_thread::sleep_for(60ms);
      }
    });
    for (const Instant end = world->now() + 60s; world->now() < end && leads(0);) {
      EXPECT_TRUE(advances() && advances() && advances());
    }
  }
  EXPECT_FALSE(leads(0));
}

TEST_F(RealEtcdTest, OtherCredentialsGetNoAnswer) {
  ASSERT_TRUE(ready());
  LoopbackCluster other(Role::etcd, 3);
  other.config.nodes = config.nodes;
  // It trusts the members, so it is they who refuse.
  std::filesystem::copy_file(credentials_dir(config) / "ca.pem", credentials_dir(other.config) / "ca.pem",
                             std::filesystem::copy_options::overwrite_existing);
  const auto stranger = connect_etcd(*world, other.config, "here").value();
  for (int member = 0; member < 3; ++member) {
    EXPECT_EQ(reply_to([&](auto done) { stranger->swap("", "stranger", done); }).outcome, Outcome::unknown);
  }
  EXPECT_TRUE(advances());
}

TEST_F(RealEtcdTest, MembersThatAreKilledInTurnRejoinAndNothingIsLost) {
  for (uint32_t round = 0; round < 6; ++round) {
    ASSERT_TRUE(ready() && advances());
    const uint32_t victim = round % 3;
    if (round < 3) {
      signal_etcd(victim, SIGKILL);
      reap(victim);
    } else {
      kill_node(victim);
    }
    ASSERT_TRUE(advances());
    start(victim);
  }
  EXPECT_TRUE(ready() && advances());
}

TEST_F(RealEtcdTest, APausedMemberIsGoneAround) {
  for (uint32_t victim = 0; victim < 3; ++victim) {
    ASSERT_TRUE(ready() && advances());
    signal_etcd(victim, SIGSTOP);
    EXPECT_TRUE(advances());
    signal_etcd(victim, SIGCONT);
  }
}

TEST_F(RealEtcdTest, APausedMemberIsWaitedForWhileAnotherIsEmpty) {
  ASSERT_TRUE(ready() && advances());
  signal_etcd(0, SIGSTOP);
  kill_node(1);
  start(1);
  EXPECT_TRUE(stays_down());
  signal_etcd(0, SIGCONT);
  EXPECT_TRUE(advances() && ready());
}

TEST_F(RealEtcdTest, ANewClusterFormsWhenTwoOrThreeMembersAreLost) {
  for (const auto& victims : std::vector<std::vector<uint32_t>>{{0, 1}, {1, 2}, {0, 1, 2}}) {
    ASSERT_TRUE(ready() && advances());
    std::ranges::for_each(victims, [&](uint32_t victim) { kill_node(victim); });
    std::ranges::for_each(victims, [&](uint32_t victim) { start(victim); });
    EXPECT_TRUE(starts_afresh());
  }
}

TEST_F(RealEtcdTest, TwoNodesGoOnOnlyOnceTheThirdIsRetired) {
  ASSERT_TRUE(ready() && advances());
  kill_node(0);
  kill_node(1);
  start(1);
  EXPECT_TRUE(stays_down());
  const auto advises = testing::Matches(testing::ElementsAre(testing::HasSubstr("pluck retire etcd-0")));
  EXPECT_TRUE(wait_for([&] { return advises(alarms[1]) && advises(alarms[2]); }, 3s));
  world->send(Peer{2}, RetireEtcd{0});
  ASSERT_TRUE(starts_afresh());

  kill_node(2);
  start(2);
  ASSERT_TRUE(starts_afresh()) << "the word outlives a restart";

  start(0);
  ASSERT_TRUE(ready());
  kill_node(1);
  EXPECT_TRUE(advances()) << "the replacement votes";
}

}  // namespace
}  // namespace pluck

#include "client/session.h"

#include <gmock/gmock.h>

#include "client/status.h"
#include "support/sim_config.h"
#include "support/sim_world.h"

namespace pluck {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Stands in for any node. As a leader it notes what it hears, and answers as far as it is told to.
class FakeNode final : public Machine {
 public:
  explicit FakeNode(SimWorld& own) : world(own) { world.run(*this); }

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<Hello, Submit, Command, AskStatus, AskReport>(
        message, [&](const auto& body) { handle(peer, body); });
  }
  Instant step() override {
    if (session_) {
      world.send(*session_, std::exchange(answers_, {}));
    }
    return world.now() + session_heartbeat;
  }

  SimWorld& world;
  TriggerStatus status;
  Report report;
  bool accepts = true;
  bool saves = true;
  bool is_complete = true;
  int sessions = 0;
  int batches = 0;
  std::optional<BatchPace> pace;
  std::vector<std::string> heard;

 private:
  void handle(Peer peer, const Hello& /*hello*/) {
    if (!status.leading) {
      world.send(peer, NotLeader{});
      return;
    }
    ++sessions;
    session_ = peer;
    world.send(peer, Welcome{status.epoch});
    if (pace) {
      world.send(peer, *pace);
    }
  }
  void handle(Peer /*peer*/, const Submit& submit) {
    ++batches;
    for (const auto& [tag, decision] : submit.submissions) {
      heard.push_back(decision.key);
      if (saves) {
        answers_.saved.push_back({tag, TriggerId{heard.size()}, is_complete});
      } else if (accepts) {
        answers_.accepted.push_back({tag, TriggerId{heard.size()}});
      }
    }
  }
  void handle(Peer peer, const Command& command) {
    heard.emplace_back(command.repeated ? "repeated command" : "command");
    if (saves) {
      world.send(peer, CommandDone{command.tag});
    }
  }
  void handle(Peer peer, AskStatus /*ask*/) { world.send(peer, status); }
  void handle(Peer peer, AskReport /*ask*/) { world.send(peer, report); }

  std::optional<Peer> session_;
  Answers answers_;
};

class FakeCluster : public testing::Test {
 protected:
  FakeCluster() {
    for (const Node& node : config.nodes) {
      nodes.emplace_back(network.start(node.id));
    }
    nodes[1].status = {.leading = true, .epoch = Epoch{1}};
  }

  Config config{.nodes = sim_nodes({{Role::trigger, 3}, {Role::storage, 3}})};
  SimLoop loop{1};
  SimNetwork network{loop, config};
  std::deque<FakeNode> nodes;
  SimWorld& world = network.start(network.add_client());
};

class SessionTest : public FakeCluster {
 protected:
  SessionTest() { world.run(session); }

  void submit(const std::string& key, Duration after = 1us) {
    session.submit(0, {.key = key, .t = world.clock(), .after = after, .selector = AllModules{}});
    world.wake();
  }
  bool drain(Duration limit) {
    return loop.run_until([&] { return session.open_decisions() == 0; }, limit);
  }

  std::vector<std::string> events;
  Session session{
      world, config, {.on_event = [this](const DecisionEvent& event) {
        constexpr std::array names{"accepted", "saved", "refused", "unknown"};
        events.push_back(fmt::format("{} {}", names.at(static_cast<size_t>(event.kind)), event.decision.key));
      }}};
};

TEST_F(SessionTest, SpacesItsBatchesAsTheLeaderAsksButOnlySoFar) {
  nodes[1].pace = {1h};
  loop.run_for(1s);
  for (int count = 0; count < 100; ++count) {
    submit(std::to_string(count));
    loop.run_for(1ms);
  }
  ASSERT_TRUE(drain(2 * longest_batch_interval));
  EXPECT_NEAR(nodes[1].batches, 100ms / longest_batch_interval, 1);
}

TEST_F(SessionTest, SaysAcceptedBeforeSavedAndKeepsInvalidDecisionsBack) {
  submit("a");
  submit("no window", 0ns);
  ASSERT_TRUE(drain(100ms));
  EXPECT_THAT(events, ElementsAre("refused no window", "accepted a", "saved a"));
  EXPECT_THAT(nodes[1].heard, ElementsAre("a"));
}

TEST_F(SessionTest, MakesNoAcceptedUpForARecordWithGaps) {
  nodes[1].is_complete = false;
  submit("a");
  ASSERT_TRUE(drain(100ms));
  EXPECT_THAT(events, ElementsAre("saved a"));
}

TEST_F(SessionTest, LeavesAFrozenLeaderAndRepeatsInOrder) {
  nodes[0].world.pause();
  nodes[1].saves = false;
  bool done = false;
  submit("a");
  session.command(SetPhase{}, [&](const Result<>& result) { done = result.has_value(); });
  submit("b");
  loop.run_for(200ms);
  nodes[1].world.pause();
  submit("c");
  nodes[2].status = {.leading = true, .epoch = Epoch{2}};
  ASSERT_TRUE(drain(500ms));
  EXPECT_TRUE(done);
  EXPECT_THAT(nodes[1].heard, ElementsAre("a", "command", "b"));
  EXPECT_THAT(nodes[2].heard, ElementsAre("a", "repeated command", "b", "c"));
  EXPECT_THAT(events, ElementsAre("accepted a", "accepted b", "saved a", "saved b", "accepted c", "saved c"));
}

TEST_F(SessionTest, RepeatsManyThatWaitAtAPaceAndBehindNewOnes) {
  constexpr int waiting = 6000;
  nodes[1].saves = false;
  for (int count = 0; count < waiting; ++count) {
    submit(std::to_string(count), 3s + count * 500us);
  }
  loop.run_for(500ms);
  nodes[1].world.pause();
  submit("new");
  nodes[2].status = {.leading = true, .epoch = Epoch{2}};
  const std::vector<std::string>& heard = nodes[2].heard;
  ASSERT_TRUE(loop.run_until([&] { return std::ranges::count(heard, "new") > 0; }, 1s));
  EXPECT_LT(heard.size(), waiting / 4);
  // Each goes before its window has ended.
  loop.run_for(1s);
  EXPECT_GT(std::ranges::count(heard, std::to_string(waiting / 3)), 0);
  EXPECT_LT(heard.size(), waiting);
  ASSERT_TRUE(drain(2s));
  EXPECT_EQ(heard.size(), waiting + 1);
}

TEST_F(SessionTest, RepeatsThemAtOnceForACommand) {
  constexpr int waiting = 6000;
  nodes[1].saves = false;
  for (int count = 0; count < waiting; ++count) {
    submit(std::to_string(count), 3s + count * 500us);
  }
  session.command(SetPhase{}, [](const Result<>& /*result*/) {});
  loop.run_for(500ms);
  nodes[1].world.pause();
  nodes[2].status = {.leading = true, .epoch = Epoch{2}};
  ASSERT_TRUE(drain(600ms));
  loop.run_for(100ms);
  ASSERT_EQ(nodes[2].heard.size(), waiting + 1);
  EXPECT_EQ(nodes[2].heard.back(), "repeated command");
}

TEST_F(SessionTest, StaysWithASlowLeader) {
  loop.run_for(100ms);
  for (int stall = 0; stall < 5; ++stall) {
    nodes[1].world.pause();
    submit("a");
    loop.run_for(1500ms);
    nodes[1].world.resume();
    ASSERT_TRUE(drain(10ms));
  }
  EXPECT_EQ(nodes[1].sessions, 1);
  EXPECT_EQ(nodes[1].heard.size(), 5);
}

TEST_F(SessionTest, FindsTheSameLeaderAgainAfterACut) {
  loop.run_for(100ms);
  network.isolate(world.self());
  submit("a");
  loop.run_for(20s);
  EXPECT_THAT(events, IsEmpty());
  EXPECT_FALSE(session.has_leader());
  network.heal();
  EXPECT_TRUE(drain(1s));
}

TEST_F(SessionTest, SendsAFullBacklogOnceOverASlowNetwork) {
  network.conditions.bytes_per_second = 2e6;
  network.conditions.max_queued_bytes = 4U << 20;
  nodes[1].accepts = nodes[1].saves = false;
  while (session.has_room()) {
    submit("a");
  }
  EXPECT_EQ(session.open_decisions(), max_open_decisions);
  loop.run_for(30s);
  EXPECT_EQ(nodes[1].sessions, 1);
  EXPECT_EQ(nodes[1].heard.size(), max_open_decisions);
}

TEST_F(SessionTest, GivingUpMeansUnknown) {
  nodes[1].saves = false;
  submit("a");
  loop.run_for(100ms);
  session.give_up();
  EXPECT_THAT(events, ElementsAre("accepted a", "unknown a"));
}

class StatusTest : public FakeCluster {
 protected:
  ClusterStatus ask() {
    poll.start();
    world.run(poll);
    EXPECT_TRUE(loop.run_until([&] { return poll.finished(); }, 1s));
    return poll.result();
  }

  StatusPoll poll{world, config};
};

TEST_F(StatusTest, TakesTheLeadersCountsOrElseTheHighest) {
  for (uint64_t node = 0; node < 3; ++node) {
    nodes[node].status.state = LogState{.counts = {.accepted = std::array<uint64_t, 3>{8, 9, 7}[node]}};
  }
  nodes[4].report.alarms = {"the disk is full"};
  ClusterStatus status = ask();
  EXPECT_EQ(status.leader, NodeId{1});
  EXPECT_THAT(status.reports[4]->alarms, ElementsAre("the disk is full"));
  nodes[1].world.pause();
  status = ask();
  EXPECT_EQ(status.leader, std::nullopt);
  EXPECT_EQ(status.trigger.value().state.value().counts.accepted, 8);
  EXPECT_THAT(status.not_answering, ElementsAre(NodeId{1}));
}

TEST_F(StatusTest, SingleCopiesAreZeroOnceTheOthersAnswerForOneSilentNode) {
  nodes[5].world.crash();
  nodes[3].report.metrics = nodes[4].report.metrics = {{"single_copy_blobs", 0}};
  nodes[3].report.covered.add({StorageId{1}, StorageId{3}});
  nodes[4].report.covered.add({StorageId{0}, StorageId{1}});
  EXPECT_EQ(ask().single_copy_blobs, std::nullopt);
  nodes[4].report.covered.add({StorageId{2}, StorageId{3}});
  EXPECT_EQ(ask().single_copy_blobs, 0);
  nodes[4].world.crash();
  EXPECT_EQ(ask().single_copy_blobs, std::nullopt);
}

TEST_F(StatusTest, SingleCopiesAreNeverAFalseZero) {
  nodes[3].report.metrics = nodes[4].report.metrics = {{"single_copy_blobs", 0}};
  EXPECT_EQ(ask().single_copy_blobs, std::nullopt);
  nodes[5].report.metrics = {{"single_copy_blobs", 3}};
  EXPECT_EQ(ask().single_copy_blobs, 3);
  nodes[4].world.crash();
  nodes[5].world.crash();
  EXPECT_EQ(ask().single_copy_blobs, std::nullopt);
}

}  // namespace
}  // namespace pluck

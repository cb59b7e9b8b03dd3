#include "support/sim_world.h"

#include <gmock/gmock.h>

#include "support/sim_config.h"
#include "support/sim_register.h"

namespace pluck {
namespace {

using testing::ElementsAre;

struct Recorder : Machine {
  void on_open(Peer /*peer*/) override { events.emplace_back("open"); }
  void on_close(Peer /*peer*/) override { events.emplace_back("close"); }
  bool on_message(Peer /*peer*/, const Message& message) override {
    events.emplace_back(message.body.text());
    return message.body.text() != "nonsense";
  }
  Instant step() override { return never; }

  std::vector<std::string> events;
};

struct SimWorldTest : testing::Test {
  SimWorldTest() {
    server.run(at_server);
    client.run(at_client);
    client.dial(server.self());
    loop.run_for(1s);
  }
  void say(std::string_view text) { client.transmit(peer_of(server.self()), 1, Bytes::copy_of(text), {}); }

  Config config{.nodes = sim_nodes({{Role::storage, 1}})};
  SimLoop loop;
  SimNetwork network{loop, config};
  SimWorld& server = network.start(NodeId{0});
  SimWorld& client = network.start(network.add_client());
  Recorder at_server;
  Recorder at_client;
};

TEST_F(SimWorldTest, LossDelaysMessagesAndKeepsTheirOrder) {
  network.conditions.loss = 0.5;
  std::vector<std::string> expected{"open"};
  for (int i = 0; i < 100; ++i) {
    say(expected.emplace_back(std::to_string(i)));
  }
  loop.run_for(1s);
  EXPECT_EQ(at_server.events, expected);
}

TEST_F(SimWorldTest, ACutHoldsMessagesBackUntilItHeals) {
  network.cut(client.self(), server.self());
  say("a");
  server.transmit(first_accepted_peer, 1, Bytes::copy_of("b"), {});
  loop.run_for(3s);
  EXPECT_THAT(at_server.events, ElementsAre("open"));
  EXPECT_THAT(at_client.events, ElementsAre("open", "b"));
  network.heal();
  loop.run_for(1s);
  EXPECT_THAT(at_server.events, ElementsAre("open", "a"));
}

TEST_F(SimWorldTest, ARejectedMessageClosesAndTheDiallerComesBack) {
  say("nonsense");
  say("never seen");
  loop.run_for(1s);
  EXPECT_THAT(at_server.events, ElementsAre("open", "nonsense", "close", "open"));
  EXPECT_THAT(at_client.events, ElementsAre("open", "close", "open"));
}

TEST_F(SimWorldTest, APausedReceiverLetsBytesQueueAtTheSender) {
  server.pause();
  say(std::string(network.conditions.socket_bytes + 7, 'x'));
  loop.run_for(1s);
  EXPECT_EQ(client.queued_bytes(peer_of(server.self())), 7);
  server.resume();
  loop.run_for(1s);
  EXPECT_EQ(client.queued_bytes(peer_of(server.self())), 0);
}

TEST_F(SimWorldTest, PowerLossLeavesAConnectionHalfOpenUntilItIsUsed) {
  server.power_off();
  Recorder reborn;
  network.start(server.self()).run(reborn);
  loop.run_for(1s);
  EXPECT_THAT(at_client.events, ElementsAre("open"));
  say("a");
  loop.run_for(1s);
  EXPECT_THAT(at_client.events, ElementsAre("open", "close", "open"));
  EXPECT_THAT(reborn.events, ElementsAre("open"));
}

TEST_F(SimWorldTest, PowerLossTakesWhatACutHasHeldUp) {
  network.cut(client.self(), server.self());
  say("a");
  loop.run_for(100ms);
  client.power_off();
  network.heal();
  loop.run_for(1s);
  EXPECT_THAT(at_server.events, ElementsAre("open"));
}

TEST_F(SimWorldTest, SwapsThatTimeOutApplyLateOrNever) {
  SimEtcd etcd(loop);
  SimRegister reg(etcd, client);
  etcd.timeouts = 1;
  int applied = 0;
  for (int i = 0; i < 20; ++i) {
    reg.swap("", "a", [](const auto& reply) { EXPECT_EQ(reply.outcome, Register::Reply::Outcome::unknown); });
    loop.run_for(etcd.lateness);
    applied += etcd.value() == "a" ? 1 : 0;
    etcd.replace();
  }
  EXPECT_GT(applied, 0);
  EXPECT_LT(applied, 20);
}

}  // namespace
}  // namespace pluck

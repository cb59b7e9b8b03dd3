#include "net/socket_world.h"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <random>
#include <thread>

#include "format/configuration.h"
#include "net/frame.h"
#include "net/handshake.h"
#include "net/payload_loans.h"
#include "net/seats.h"
#include "net/send_queue.h"
#include "net/setup.h"
#include "support/loopback_cluster.h"

namespace pluck {
namespace {

using testing::HasSubstr;

constexpr NodeId server_id{0};
constexpr Peer server_peer = peer_of(server_id);
constexpr MessageKind nonsense = 999;
constexpr MessageKind pause_me = 998;
constexpr MessageKind resume_all = 997;

/// Sends each message back, on a thread of its own.
class EchoServer : Machine {
 public:
  explicit EchoServer(const Config& config, NodeId id = server_id)
      : world_(SocketWorld::create(config, id).value()), thread_([this] { world_->run(*this); }) {}
  ~EchoServer() override { world_->stop(); }

  std::atomic<int> opens = 0;
  std::atomic<int> messages = 0;
  std::atomic<int> steps = 0;

 private:
  void on_open(Peer /*peer*/) override { ++opens; }
  bool on_message(Peer peer, const Message& message) override {
    ++messages;
    if (message.kind == pause_me) {
      world_->pause_reading(peer);
    } else if (message.kind == resume_all) {
      world_->resume_reading();
    }
    world_->transmit(peer, message.kind, message.body, std::span(&message.payload, 1));
    return message.kind != nonsense;
  }
  Instant step() override {
    ++steps;
    return never;
  }

  std::unique_ptr<SocketWorld> world_;
  std::jthread thread_;
};

struct Client : Machine {
  explicit Client(const Config& config, std::optional<NodeId> self = std::nullopt)
      : world(SocketWorld::create(config, self).value()) {
    world->dial(server_id);
  }

  void on_open(Peer /*peer*/) override { ++opens; }
  void on_close(Peer /*peer*/) override { ++closes; }
  bool on_message(Peer /*peer*/, const Message& message) override {
    received.push_back(message);
    return true;
  }
  Instant step() override { return never; }

  bool wait_for(const std::function<bool()>& done) { return run_until(*world, *this, done); }
  bool connect() {
    return wait_for([&] { return world->is_open(server_peer); });
  }
  bool hears_echo() {
    received.clear();
    world->send(server_peer, AskReport{});
    return wait_for([&] { return received.size() == 1; });
  }
  std::string refusal() {
    wait_for([&] { return world->refusal().has_value(); });
    return world->refusal().value_or(Error{}).message;
  }

  std::unique_ptr<SocketWorld> world;
  std::vector<Message> received;
  int opens = 0;
  int closes = 0;
};

/// A bare socket, for saying what a SocketWorld never would.
struct RawClient {
  explicit RawClient(const Config& config) {
    socket.connect({asio::ip::address_v4::loopback(), config.node(server_id).port});
  }
  Async<> greet(const Handshake& handshake) {
    passed = (co_await handshake.perform(socket, Side::dialler, server_id)).passed;
  }
  bool authenticate(const Config& config) {
    const Handshake handshake(config, load_credentials(config)->secret);
    spawn(io, greet(handshake));
    io.run();
    return passed;
  }
  /// What comes until the server hangs up.
  std::string rest() {
    std::string text;
    ErrorCode ended;
    asio::read(socket, asio::dynamic_buffer(text), ended);
    return text;
  }

  asio::io_context io;
  Tcp::socket socket{io};
  bool passed = false;
};

Bytes random_bytes(std::mt19937_64& random, size_t size) {
  Buffer buffer(size);
  std::ranges::generate(buffer.span(), [&] { return static_cast<std::byte>(random()); });
  return buffer.share();
}

class SocketWorldTest : public testing::Test {
 protected:
  LoopbackCluster cluster{Role::storage, 2};
  Config& config = cluster.config;
};

TEST_F(SocketWorldTest, MessagesOfEverySizeArriveWholeAndInOrder) {
  const EchoServer server(config);
  Client client(config);
  ASSERT_TRUE(client.connect());
  std::mt19937_64 random(1);
  const Bytes pool = random_bytes(random, max_payload_bytes);
  const auto some = [&](int bits) { return pool.slice(random() % 999, random() % (1U << random() % bits)); };
  std::vector<Message> sent{{950, pool.slice(0, max_body_bytes), pool}};
  constexpr MessageKind first = 10;  // A node's world answers some of the kinds below by itself.
  for (MessageKind kind = first; kind < first + 900; ++kind) {
    if (kind != AskConfiguration::kind && kind != NoSeat::kind &&
        !PayloadLoans::concerns(kind)) {  // And these.
      sent.push_back({kind, some(17), some(21)});
    }
  }
  for (const auto& [kind, body, payload, version] : sent) {
    const size_t half = payload.size() / 2;
    const std::array parts{payload.slice(0, half), Bytes(), payload.slice(half, payload.size() - half)};
    client.world->transmit(server_peer, kind, body, parts);
  }
  ASSERT_TRUE(client.wait_for([&] { return client.received.size() == sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) {
    EXPECT_EQ(client.received[i].kind, sent[i].kind);
    EXPECT_TRUE(client.received[i].body.text() == sent[i].body.text()) << i;
    EXPECT_TRUE(client.received[i].payload.text() == sent[i].payload.text()) << i;
  }
}

TEST_F(SocketWorldTest, StepsOncePerBatchOfMessages) {
  const EchoServer server(config);
  Client client(config);
  ASSERT_TRUE(client.connect());
  for (int i = 0; i < 100'000; ++i) {
    client.world->send(server_peer, AskReport{});
  }
  ASSERT_TRUE(client.wait_for([&] { return client.received.size() == 100'000; }));
  EXPECT_LT(server.steps, 1000);
}

TEST_F(SocketWorldTest, AClientThatIsTurnedAwayForLongDialsLessOften) {
  Client client(config);
  {
    asio::io_context io;
    Tcp::acceptor door =
        listen_at(io, {asio::ip::address_v4::loopback(), config.node(server_id).port}).value();
    door.non_blocking(true);
    int dials = 0;
    const auto turn_away = [&] {
      ErrorCode none;
      door.accept(none);
      dials += none ? 0 : 1;
      return false;
    };
    run_until(*client.world, client, turn_away, 4s);
    ASSERT_GT(std::exchange(dials, 0), 0);
    run_until(*client.world, client, turn_away, 1s);
    EXPECT_LE(dials, 7);
  }
  const EchoServer server(config);
  EXPECT_TRUE(client.connect());
}

TEST_F(SocketWorldTest, DialsUntilTheNodeIsThereAndAgainAfterItRestarts) {
  Client client(config);
  EXPECT_FALSE(run_until(*client.world, client, [&] { return client.opens > 0; }, 100ms));
  for (int life = 1; life <= 2; ++life) {
    {
      const EchoServer server(config);
      ASSERT_TRUE(client.connect());
      EXPECT_TRUE(client.hears_echo());
    }
    ASSERT_TRUE(client.wait_for([&] { return client.closes == life; }));
    EXPECT_EQ(client.opens, life);
  }
}

TEST_F(SocketWorldTest, ALineThatIsDialledOnceStaysClosedUntilItIsDialledAgain) {
  const EchoServer server(config);
  Client client(config);
  ASSERT_TRUE(client.connect());
  const Peer line = peer_of(server_id, 7);
  for (int life = 1; life <= 2; ++life) {
    client.world->dial_once(line);
    ASSERT_TRUE(client.wait_for([&] { return client.world->is_open(line); }));
    client.world->close(line);
    EXPECT_FALSE(run_until(*client.world, client, [&] { return client.world->is_open(line); }, 200ms));
    EXPECT_EQ(client.closes, life);
  }
}

TEST_F(SocketWorldTest, AHostNameWorksAsAnAddress) {
  config.nodes[0].address = "localhost";
  const EchoServer server(config);
  Client client(config);
  EXPECT_TRUE(client.connect() && client.hears_echo());
}

TEST_F(SocketWorldTest, CloseDropsWhatIsUnsentAndIsReportedLater) {
  const EchoServer server(config);
  Client client(config);
  ASSERT_TRUE(client.connect());
  client.world->send(server_peer, AskReport{});
  client.world->close(server_peer);
  EXPECT_FALSE(client.world->is_open(server_peer));
  EXPECT_EQ(client.closes, 0);
  ASSERT_TRUE(client.connect() && client.hears_echo());
  EXPECT_EQ(client.closes, 1);
  EXPECT_EQ(server.messages, 1);
}

TEST_F(SocketWorldTest, NothingIsDeliveredAfterAMessageThatTheMachineRejects) {
  const EchoServer server(config);
  Client client(config);
  ASSERT_TRUE(client.connect());
  client.world->transmit(server_peer, nonsense, {}, {});
  client.world->send(server_peer, AskReport{});
  ASSERT_TRUE(client.wait_for([&] { return client.closes == 1; }));
  EXPECT_EQ(server.messages, 1);
}

TEST_F(SocketWorldTest, ABadFrameClosesOnlyItsOwnConnection) {
  const EchoServer server(config);
  Client bystander(config);
  ASSERT_TRUE(bystander.connect());
  const Bytes too_long = Bytes::copy_of(std::string(max_body_bytes + 1, ' '));
  for (const FrameHeader header : {FrameHeader{}, FrameHeader::of(0, too_long.view(), 0),
                                   FrameHeader::of(0, {}, max_payload_bytes + 1)}) {
    RawClient raw(config);
    ASSERT_TRUE(raw.authenticate(config));
    asio::write(raw.socket, asio::buffer(&header, sizeof header));
    EXPECT_EQ(raw.rest(), "");
  }
  EXPECT_TRUE(bystander.hears_echo());
  EXPECT_EQ(bystander.closes, 0);
}

TEST_F(SocketWorldTest, APeerThatLetsTooMuchQueueUpIsClosed) {
  const EchoServer server(config);
  Client client(config);
  ASSERT_TRUE(client.connect());
  const Bytes payload = Buffer(max_payload_bytes).share();
  for (size_t sent = 0; sent <= SendQueue::max_bytes; sent += payload.size()) {
    client.world->send(server_peer, AskReport{}, std::span(&payload, 1));
  }
  EXPECT_FALSE(client.world->is_open(server_peer));
}

TEST_F(SocketWorldTest, AMachineThatWaitsForItsQueueToDrainIsSteppedAgain) {
  struct Sender : Client {
    using Client::Client;
    Instant step() override {
      for (; sent < 100 && world->is_open(server_peer) && world->queued_bytes(server_peer) == 0; ++sent) {
        world->send(server_peer, AskReport{});
      }
      return never;
    }
    int sent = 0;
  };
  const auto silent = SocketWorld::create(config, server_id).value();
  Client sink(config);
  const std::jthread thread([&] { silent->run(sink); });
  Sender sender(config);
  EXPECT_TRUE(run_until(*sender.world, sender, [&] { return sender.sent == 100; }, 10s, 10s));
  silent->stop();
}

TEST_F(SocketWorldTest, AFloodStarvesNoOtherConnection) {
  const EchoServer server(config);
  RawClient flood(config);
  ASSERT_TRUE(flood.authenticate(config));
  const int socket = flood.socket.native_handle();
  flood.socket.native_non_blocking(false);
  const std::jthread writer([&] {
    const std::vector<FrameHeader> frames(10'000, FrameHeader::of(0, {}, 0));
    while (::send(socket, frames.data(), std::span(frames).size_bytes(), MSG_NOSIGNAL) > 0) {
    }
  });
  const std::jthread reader([&] {
    while (::recv(socket, nullptr, 1U << 20, MSG_TRUNC) > 0) {
    }
  });
  Client client(config);
  EXPECT_TRUE(client.wait_for([&] { return client.opens == 1 && server.messages > 100'000; }));
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(client.hears_echo());
  }
  ::shutdown(socket, SHUT_RDWR);
}

TEST_F(SocketWorldTest, APausedPeerIsNotReadUntilReadingResumes) {
  const EchoServer server(config);
  Client paused(config);
  Client other(config);
  ASSERT_TRUE(paused.connect() && other.connect());
  paused.world->transmit(server_peer, pause_me, {}, {});
  ASSERT_TRUE(paused.wait_for([&] { return paused.received.size() == 1; }));
  paused.world->send(server_peer, AskReport{});
  ASSERT_TRUE(paused.wait_for([&] { return paused.world->queued_bytes(server_peer) == 0; }));
  ASSERT_TRUE(other.hears_echo() && other.hears_echo());
  EXPECT_EQ(server.messages, 3);

  other.world->transmit(server_peer, resume_all, {}, {});
  ASSERT_TRUE(other.wait_for([&] { return other.received.size() == 2; }));
  EXPECT_TRUE(paused.wait_for([&] { return paused.received.size() == 2; }));
}

TEST_F(SocketWorldTest, PostedWorkRunsOnTheMachinesThread) {
  Client client(config);
  std::vector<std::thread::id> threads;
  const std::jthread poster([&] {
    for (int i = 0; i < 1000; ++i) {
      client.world->post([&] { threads.push_back(std::this_thread::get_id()); });
    }
  });
  ASSERT_TRUE(client.wait_for([&] { return threads.size() == 1000; }));
  EXPECT_THAT(threads, testing::Each(std::this_thread::get_id()));
}

TEST_F(SocketWorldTest, OtherCredentialsAreRefusedAndNamed) {
  const EchoServer server(config);
  LoopbackCluster other(Role::storage, 2);
  other.config.nodes = config.nodes;
  Client client(other.config);
  EXPECT_THAT(client.refusal(), HasSubstr("credentials differ"));
  EXPECT_EQ(server.opens + client.opens, 0);
}

TEST_F(SocketWorldTest, AnotherConfigurationIsRefusedAndNamed) {
  const EchoServer server(config);
  const auto refusal_with = [&](auto change) {
    Config changed = config;
    change(changed);
    return Client(changed).refusal();
  };
  EXPECT_THAT(refusal_with([](Config& changed) { ++changed.detector.channels; }), HasSubstr("detector"));
  EXPECT_THAT(refusal_with([](Config& changed) { changed.layout = LinkLayout::striped; }),
              HasSubstr("layout"));
  EXPECT_THAT(refusal_with([](Config& changed) { changed.nodes.pop_back(); }), HasSubstr("numbers of nodes"));
  EXPECT_THAT(refusal_with([](Config& changed) { changed.hold += 1s; }), HasSubstr("hold"));
  EXPECT_THAT(refusal_with([](Config& changed) { ++changed.simulation.seed; }), HasSubstr("samples"));
  EXPECT_EQ(server.opens, 0);
}

TEST_F(SocketWorldTest, AnotherNodeAtTheDialledPortIsRefused) {
  const EchoServer server(config, NodeId{1});
  Config swapped = config;
  std::swap(swapped.nodes[0].port, swapped.nodes[1].port);
  EXPECT_THAT(Client(swapped).refusal(), HasSubstr("which node"));
}

TEST_F(SocketWorldTest, AnotherProtocolIsHungUpOn) {
  const EchoServer server(config);
  for (const Greeting& greeting : {Greeting{.magic = {}}, Greeting{.version = protocol_version + 1},
                                   Greeting{.spoken = {2, oldest_spoken_version}},
                                   Greeting{.spoken = {newest_version + 1, newest_version + 3}}}) {
    RawClient raw(config);
    asio::write(raw.socket, asio::buffer(&greeting, sizeof greeting));
    EXPECT_EQ(raw.rest().size(), sizeof(Greeting));
  }
  EXPECT_EQ(server.opens, 0);
}

TEST_F(SocketWorldTest, ANodeOffersNoMoreThanItsClustersFormat) {
  const auto spoken_between = [&](std::optional<FormatVersion> servers, std::optional<FormatVersion> diallers,
                                  std::optional<NodeId> dialler) {
    Config of_server = config;
    Config of_dialler = config;
    of_server.format = servers;
    of_dialler.format = diallers;
    const EchoServer server(of_server);
    Client client(of_dialler, dialler);
    EXPECT_TRUE(run_until(*client.world, client, [&] { return client.opens > 0; }));
    EXPECT_EQ(client.world->branch("branch")->world().version_of(server_peer),
              dialler ? format_of(of_dialler) : newest_version);
    return client.world->version_of(server_peer);
  };
  EXPECT_EQ(spoken_between({}, {}, NodeId{1}), newest_version);
  EXPECT_EQ(spoken_between(5, {}, NodeId{1}), 5);
  EXPECT_EQ(spoken_between({}, 5, NodeId{1}), 5);
  EXPECT_EQ(spoken_between(5, {}, std::nullopt), 5);
  EXPECT_EQ(spoken_between({}, 5, std::nullopt), newest_version);
}

TEST_F(SocketWorldTest, ATakenPortIsNamed) {
  const EchoServer server(config);
  EXPECT_THAT(SocketWorld::create(config, server_id).error().message,
              HasSubstr(fmt::format("port {}", config.node(server_id).port)));
}

}  // namespace
}  // namespace pluck

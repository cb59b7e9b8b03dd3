#include "trigger/porter/reception.h"

#include <gmock/gmock.h>

#include <thread>

#include "core/limit.h"
#include "net/socket_world.h"
#include "support/loopback_cluster.h"
#include "unit/trigger/intake_rig.h"

namespace pluck {
namespace {

constexpr NodeId server_id{0};
constexpr uint32_t clients = 8;

/// Calls each decision saved as soon as a Porter brings it.
struct Server : Machine {
  explicit Server(World& own)
      : world(own), reception(own, intake_config, *this, std::bind_front(&Server::answer, this)) {}

  bool answer(const Portion& portion) {
    const auto [session, begin, end] = portion.part;
    News* const news = reception.news_for(session);
    const News* const before = std::exchange(routes[session], news);
    moves += before != nullptr && before != news ? 1 : 0;
    Answers answers;
    for (uint32_t row = begin; row < end; ++row) {
      answers.saved.push_back({portion.batch->tags[row]});
    }
    news->others.emplace_back(session, std::move(answers));
    return true;
  }
  bool on_message(Peer peer, const Message& message) override {
    reception.hand_over(peer);
    reception.send(peer, Welcome{});
    return message.kind == Hello::kind;
  }
  Instant step() override {
    reception.end_step(settings);
    return world.now() + 5ms;
  }

  World& world;
  std::shared_ptr<const RunSettings> settings = settings_with_seed(1);
  std::map<Peer, const News*> routes;
  std::atomic<size_t> moves = 0;
  Reception reception;
};

/// Has a session on each line. Which of them are busy keeps changing.
struct Crowd : Machine {
  explicit Crowd(World& own) : world(own) {
    for (uint32_t line = 0; line < clients; ++line) {
      world.keep_open(peer_of(server_id, line));
    }
  }

  void on_open(Peer peer) override { world.send(peer, Hello{}); }
  void on_close(Peer /*peer*/) override { ADD_FAILURE() << "a connection has closed"; }
  bool on_message(Peer peer, const Message& message) override {
    auto& [sent, answered] = counts[peer];
    return message.kind == Welcome::kind || dispatch<Answers>(message, [&](const Answers& answers) {
             for (const SavedAnswer& saved : answers.saved) {
               strays += saved.tag != answered++ ? 1 : 0;
             }
           });
  }
  Instant step() override {
    const auto phase = static_cast<uint64_t>(world.now().time_since_epoch() / 300ms);
    for (auto& [peer, count] : counts) {
      const bool is_busy = ((phase * 0x9E3779B97F4A7C15 >> 40 >> peer.value / peers_per_line) & 1) != 0;
      for (; sends && is_busy && count.first < count.second + 3000; count.first += 100) {
        const Message submit = submit_of(count.first, 100);
        world.transmit(peer, submit.kind, submit.body, {});
      }
    }
    return world.now() + 1ms;
  }
  bool has_all_answers() const {
    return std::ranges::all_of(counts,
                               [](const auto& each) { return each.second.first == each.second.second; });
  }

  World& world;
  std::map<Peer, std::pair<uint64_t, uint64_t>> counts;
  size_t strays = 0;
  bool sends = true;
};

TEST(Receptions, SessionsKeepTheirOrderBothWaysWhileTheyMoveBetweenRealThreads) {
  Limit::shrink = [](const Limit& limit) { return limit.name == "load of a busy porter" ? 1 : limit.usual; };
  {
    const LoopbackCluster cluster{Role::storage, 2};
    const auto server_world = SocketWorld::create(cluster.config, server_id).value();
    Server server(*server_world);
    std::jthread serving([&] { server_world->run(server); });
    const auto world = SocketWorld::create(cluster.config, std::nullopt).value();
    Crowd crowd(*world);
    EXPECT_TRUE(run_until(*world, crowd, [&] { return server.moves >= 8; }));
    crowd.sends = false;
    EXPECT_TRUE(run_until(*world, crowd, [&] { return crowd.has_all_answers(); }));
    server_world->stop();
    serving.join();
    EXPECT_EQ(crowd.strays, 0);
  }
  Limit::shrink = nullptr;
}

}  // namespace
}  // namespace pluck

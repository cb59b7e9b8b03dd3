// A dump's packs go round a storage node that is slow, though it keeps answering.
#include <gtest/gtest.h>

#include "dump/dump_stores.h"
#include "support/sim_config.h"
#include "support/sim_world.h"

namespace pluck {
namespace {

/// Takes one blob after the other.
struct PacedNode final : Machine {
  PacedNode(World& own_world, Duration time_for_each) : world(own_world), each(time_for_each) {}

  bool on_message(Peer peer, const Message& message) override {
    return dispatch<PutBlob>(message, [&](const PutBlob& put) {
      due.emplace((due.empty() ? world.now() : due.rbegin()->first) + each, std::pair(peer, put.request));
    });
  }
  Instant step() override {
    for (; !due.empty() && due.begin()->first <= world.now(); due.erase(due.begin())) {
      const auto [peer, request] = due.begin()->second;
      world.send(peer, PutDone{request, StorageOutcome::yes});
    }
    return due.empty() ? never : due.begin()->first;
  }

  World& world;
  Duration each;
  std::map<Instant, std::pair<Peer, uint64_t>> due;
};

/// Has a pack every 10 ms, and loses it if as many are in hand as a ShareWriter allows.
struct Writer final : Machine {
  Writer(World& own_world, const Config& config) : world(own_world), stores(world, config, 0) {}

  bool on_message(Peer peer, const Message& message) override { return stores.on_message(peer, message); }
  void on_close(Peer peer) override { stores.on_close(peer); }
  Instant step() override {
    for (; next <= world.now(); next += 10ms) {
      if (in_hand == 48) {
        ++lost;
        continue;
      }
      ++in_hand;
      stores.put({.parts = {Bytes::copy_of("pack")}}, alive, [this](const BlobRef& ref) {
        --in_hand;
        ++(ref.first_copy == stores.place().first ? in_place : elsewhere);
      });
    }
    return std::min(next, stores.step());
  }

  World& world;
  DumpStores stores;
  std::shared_ptr<bool> alive = std::make_shared<bool>();
  Instant next = world.now();
  int in_hand = 0;
  int lost = 0;
  int in_place = 0;
  int elsewhere = 0;
};

TEST(DumpStores, GoRoundTheFirstNodeOnlyIfItCannotKeepUp) {
  for (const Duration each : {5ms, 50ms}) {
    SimLoop loop(1);
    const Config config{.nodes = sim_nodes({{Role::readout, 1}, {Role::storage, 3}})};
    SimNetwork network(loop, config);
    SimWorld& readout = network.start(config.nodes_of(Role::readout).front().id);
    Writer writer(readout, config);
    std::deque<PacedNode> nodes;
    for (const Node& node : config.nodes_of(Role::storage)) {
      SimWorld& world = network.start(node.id);
      world.run(nodes.emplace_back(world, node.index == writer.stores.place().first.value ? each : 5ms));
    }
    readout.run(writer);
    loop.run_for(20s);
    EXPECT_EQ(writer.lost, 0);
    EXPECT_GT(writer.in_place, 300);
    EXPECT_EQ(writer.elsewhere > 0, each > 10ms);
  }
}

}  // namespace
}  // namespace pluck

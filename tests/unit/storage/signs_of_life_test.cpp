// What a client takes for a sign that a storage node is there.
#include <gtest/gtest.h>

#include "blob/storage_view.h"
#include "support/sim_config.h"

namespace pluck {
namespace {

struct UnansweredWorld final : World {
  Instant now() const override { return time; }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return 1; }
  void keep_open(Peer /*peer*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer /*peer*/, MessageKind /*kind*/, Bytes /*body*/,
                std::span<const Bytes> /*payload*/) override {}
  size_t queued_bytes(Peer /*peer*/) const override { return queued; }

  Instant time{1h};
  size_t queued = 0;
};

/// After twenty rounds, in which the connection has so many bytes unsent.
Duration silence_with(const std::function<size_t(size_t round)>& queued) {
  const Config config{.nodes = sim_nodes({{Role::storage, 2}})};
  UnansweredWorld world;
  StorageView view(world, config);
  view.on_open(StorageId{0});
  for (size_t round = 0; round < 20; ++round) {
    world.time += 100ms;
    world.queued = queued(round);
    view.step();
  }
  return view.silence(StorageId{0});
}

TEST(SignsOfLife, ABacklogThatDrainsIsOne) {
  EXPECT_LT(silence_with([](size_t round) { return (20 - round) * 100'000; }), 200ms);
}

TEST(SignsOfLife, AMessageThatTheKernelTakesAfterItsStepIsNone) {
  EXPECT_EQ(silence_with([](size_t round) { return round % 2 * 5000; }), 2s);
}

}  // namespace
}  // namespace pluck

#include "storage/intake.h"

#include <gtest/gtest.h>

#include <numeric>

namespace pluck {
namespace {

constexpr uint64_t shallow_queue = 256'000;
constexpr uint64_t pack_bytes = 2U << 20;
constexpr uint64_t writers = 16;

/// Connections that lose packets whenever their windows together exceed the switch's queue.
class Switch final : public World {
 public:
  /// Each writer sends a pack every 100 ms. Returns how many of the packs lost packets.
  int write_for(Duration length) {
    int lossy = 0;
    for (const Instant end = now_ + length; now_ < end; now_ += 100ms) {
      for (Peer peer; peer.value < writers; ++peer) {
        if (always_loses || all_windows() > queue) {
          lost_[peer.value] += 10;
          ++lossy;
        }
        intake_.on_blob(peer, pack_bytes, lost_[peer.value]);
      }
    }
    return lossy;
  }
  uint64_t all_windows() const { return std::reduce(windows_.begin(), windows_.end()); }
  bool is_limited() const { return all_windows() < writers * pack_bytes; }

  std::optional<TcpCounters> counters(Peer /*peer*/) const override {
    return TcpCounters{.least_round_trip = round_trip};
  }
  void limit_window(Peer peer, uint64_t bytes) override { windows_[peer.value] = bytes; }
  Instant now() const override { return now_; }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return 0; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer /*peer*/, MessageKind /*kind*/, Bytes /*body*/,
                std::span<const Bytes> /*payload*/) override {}
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }

  uint64_t queue = shallow_queue;
  Duration round_trip = 50us;
  bool always_loses = false;

 private:
  Instant now_{1h};
  std::vector<uint32_t> lost_ = std::vector<uint32_t>(writers);
  std::vector<uint64_t> windows_ = std::vector(writers, pack_bytes);
  Intake intake_{*this};
};

TEST(Intake, ManyWritersSoonFitAShallowQueue) {
  Switch network;
  network.write_for(100ms);
  EXPECT_EQ(network.write_for(15s), 0);
  EXPECT_LE(network.write_for(10min), 4);
}

TEST(Intake, LiftsTheLimitWhenItIsNoLongerNeeded) {
  Switch network;
  network.write_for(1s);
  ASSERT_TRUE(network.is_limited());
  network.queue = std::numeric_limits<uint64_t>::max();
  network.write_for(31s);
  EXPECT_FALSE(network.is_limited());
}

TEST(Intake, LeavesAHealthyNetworkAlone) {
  Switch network;
  network.queue = std::numeric_limits<uint64_t>::max();
  network.write_for(1s);
  EXPECT_FALSE(network.is_limited());
}

TEST(Intake, LeavesDistantWritersAlone) {
  Switch network;
  network.round_trip = 3ms;
  network.write_for(100ms);
  EXPECT_FALSE(network.is_limited());
}

TEST(Intake, GivesUpOnLossesThatItCannotStop) {
  Switch network;
  network.always_loses = true;
  network.write_for(1s);
  EXPECT_FALSE(network.is_limited());
}

}  // namespace
}  // namespace pluck

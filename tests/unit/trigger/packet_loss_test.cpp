#include "trigger/peers/packet_loss.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

/// All its connections have the same counters.
struct CountingWorld final : World {
  Instant now() const override { return time; }
  DetectorTime clock() const override { return {}; }
  uint64_t random() override { return 0; }
  void keep_open(Peer /*dialled*/) override {}
  bool is_open(Peer /*peer*/) const override { return true; }
  void close(Peer /*peer*/) override {}
  void transmit(Peer /*peer*/, MessageKind /*kind*/, Bytes /*body*/,
                std::span<const Bytes> /*payload*/) override {}
  size_t queued_bytes(Peer /*peer*/) const override { return 0; }
  std::optional<TcpCounters> counters(Peer /*peer*/) const override { return each; }

  Instant time{1h};
  TcpCounters each;
};

class PacketLossTest : public testing::Test {
 protected:
  void look(uint32_t delivered, uint32_t lost) {
    world_.each = {.packets_lost = lost, .packets_delivered = delivered};
    world_.time = loss_.step();
  }
  const PacketLoss& loss() const { return loss_; }

 private:
  Config config_{.nodes = sim_nodes({{Role::trigger, 1}, {Role::builder, 3}})};
  CountingWorld world_;
  PacketLoss loss_{world_, config_, config_.nodes.front()};
};

TEST_F(PacketLossTest, NeedlessRetransmissionsDoNotAddUp) {
  for (uint32_t round = 1; round <= 50; ++round) {
    look(20 * round, 3);
    EXPECT_FALSE(loss().is_heavy());
    look(20 * round + 10, 0);
    EXPECT_TRUE(loss().is_slight());
  }
}

TEST_F(PacketLossTest, OnlyWhatIsTakenBackIsForgotten) {
  look(10, 3);
  look(20, 6);
  EXPECT_TRUE(loss().is_heavy());
  look(30, 5);
  EXPECT_TRUE(loss().is_heavy());
  look(40, 0);
  EXPECT_TRUE(loss().is_slight());
}

TEST_F(PacketLossTest, ANewConnectionTakesNothingBack) {
  look(10, 3);
  look(20, 6);
  look(2, 0);
  EXPECT_TRUE(loss().is_heavy());
}

}  // namespace
}  // namespace pluck

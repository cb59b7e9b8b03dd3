#include "dump/standing_orders.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

TEST(StandingOrders, ThoseOfVersion4AreRead) {
  // As 2f0afab encodes two shares, of which the first is written.
  const Bytes encoded = Bytes::copy_of(
      absl::HexStringToBytes("0b0c03284d018080a0bbd29df1fa310102028180808058090101080080a0be819501"
                             "82808080580901010401010204d00f807d8080f985d404"));
  Encoder sealed{stored_version};
  sealed.put(checksum(encoded.view()));
  sealed.put(encoded);
  const Config config = small_detector();
  const HoldLayout layout(config, RingLayout(config, 0));
  std::vector<std::byte> memory(layout.size);
  std::ranges::copy(sealed.view(), layout.dump_orders[0].in(memory).begin());

  const StandingOrders orders = load_standing_orders(layout, memory);
  EXPECT_EQ(orders.serial, 77);
  ASSERT_EQ(orders.shares.size(), 2);
  EXPECT_EQ(orders.shares.front().synced, 8);
  const StandingShare& open = orders.shares.back();
  EXPECT_EQ(open.synced, 4);
  const LinkStretch unwritten{{{{LinkId{2}, LinkId{4}}}}, {SampleIndex{1000}, SampleIndex{9000}}};
  EXPECT_EQ(open.unwritten, std::vector{unwritten});
  EXPECT_EQ(open.schedule.end, DetectorTime{});
}

}  // namespace
}  // namespace pluck

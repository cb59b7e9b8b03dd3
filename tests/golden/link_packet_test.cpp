// Boards are built to these bytes. The files were written from the table in docs/reference/link-protocol.md,
// without Pluck's code.
#include "format/link_packet.h"

#include "golden/golden.h"

namespace pluck {
namespace {

constexpr Geometry detector{.modules = 1, .links_per_module = 300, .channels = 3, .sample_period = 512ns};

TEST(Golden, ALinkPacketKeepsItsBytes) {
  const Bytes golden = read_golden("link-packet.3");
  const LinkPacket packet = parse_link_packet(golden.view(), detector).value();
  EXPECT_EQ(packet.link, LinkId{258});
  EXPECT_EQ(packet.range,
            (SampleRange{SampleIndex{3'515'625'000'000'001}, SampleIndex{3'515'625'000'000'003}}));
  EXPECT_EQ(packet.board, 0x1112131415161718);
  EXPECT_EQ(packet.count.boot, 0x2122232425262728);
  EXPECT_EQ(packet.count.count, 0x0000333435363738);
  const std::array<uint16_t, 6> values{1, 2, 3, 1000, 2000, 3000};
  EXPECT_TRUE(std::ranges::equal(packet.samples, std::as_bytes(std::span(values))));

  std::vector<std::byte> sealed(golden.view().size());
  std::ranges::copy(packet.samples, &sealed[sizeof(LinkPacketHeader)]);
  seal_link_packet(sealed, detector, packet);
  EXPECT_TRUE(std::ranges::equal(sealed, golden.view()));
  EXPECT_FALSE(is_outdated_link_packet(sealed));
  sealed[offsetof(LinkPacketHeader, version)] = std::byte{2};
  EXPECT_FALSE(is_outdated_link_packet(sealed)) << "it is damaged";
}

TEST(Golden, EarlierLinkPacketsAreKnownAndRefused) {
  for (const char* file : {"link-packet.1", "link-packet.2"}) {
    const Bytes golden = read_golden(file);
    EXPECT_FALSE(parse_link_packet(golden.view(), detector));
    EXPECT_TRUE(is_outdated_link_packet(golden.view()));
    EXPECT_EQ(link_named_in(golden.view()), LinkId{258});
  }
}

}  // namespace
}  // namespace pluck

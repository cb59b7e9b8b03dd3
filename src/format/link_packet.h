// The UDP datagram in which a real link sends its samples: a header, samples, and a CRC-32 of both.
//
// It has fixed little-endian fields and Ethernet's checksum, since hardware has to produce it. Version 1
// carries whole frames. Version 2 carries any number of samples, so that it can fit one Ethernet frame, and
// names its board.
#pragma once

#include <optional>
#include <span>

#include "core/bytes.h"
#include "core/geometry.h"

namespace pluck {

/// The most that UDP over IPv4 carries.
inline constexpr size_t max_link_packet_bytes = 65507;

/// What IPv4 and UDP add to a datagram.
inline constexpr size_t udp_header_bytes = 28;

/// Version 2 follows it with the board's number, a uint64_t.
struct LinkPacketHeader {
  std::array<char, 4> magic{'P', 'L', 'N', 'K'};
  uint16_t version = 1;
  uint16_t channels = 0;
  uint32_t link = 0;
  uint32_t count = 0;  ///< Of samples. In version 1, this and the next are multiples of frame_samples.
  uint64_t first = 0;
};
static_assert(sizeof(LinkPacketHeader) == 24);

constexpr size_t link_packet_header_bytes(uint16_t version) {
  return sizeof(LinkPacketHeader) + (version == 1 ? 0 : sizeof(uint64_t));
}
constexpr size_t link_packet_overhead(uint16_t version) {
  return link_packet_header_bytes(version) + sizeof(uint32_t);
}
inline constexpr uint32_t max_link_packet_channels =
    (max_link_packet_bytes - link_packet_overhead(1)) / frame_samples / sizeof(uint16_t);

struct LinkPacket {
  uint16_t version = 1;
  LinkId link;
  uint64_t board = 0;
  SampleRange range;
  ByteView samples;
};

/// Nothing, if the datagram is damaged or does not fit the detector.
std::optional<LinkPacket> parse_link_packet(ByteView datagram, const Geometry& geometry);
/// The link that a datagram names, even if it is damaged.
std::optional<LinkId> link_named_in(ByteView datagram);

/// Adds the header and the checksum to a datagram that has the samples in their place. `packet.samples` is
/// not read.
void seal_link_packet(std::span<std::byte> datagram, const Geometry& geometry, const LinkPacket& packet);

/// The most samples, as a power of two, in a version 2 packet that an MTU lets through whole; at least one.
/// Such packets are all alike, which lets the kernel batch them, and a short one never lies in two frames.
int64_t samples_fitting_mtu(const Geometry& geometry, size_t mtu);

}  // namespace pluck

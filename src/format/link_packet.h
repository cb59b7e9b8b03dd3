// The UDP datagram in which a real link sends its samples: a header, samples, and a CRC-32 of both.
//
// It has fixed little-endian fields and Ethernet's checksum, since hardware has to produce it. Versions 1 and
// 2 had no count, so nothing could tell a step of their clock from a delay. They are refused.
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

/// A sample's place in all that its link has taken. No setting of a clock changes it.
struct SampleCount {
  uint64_t boot = 0;   ///< Rises whenever the count is interrupted.
  uint64_t count = 0;  ///< The samples that the link has taken since then, dropped ones included.
};

struct LinkPacketHeader {
  std::array<char, 4> magic{'P', 'L', 'N', 'K'};
  uint16_t version = 3;
  uint16_t channels = 0;
  uint32_t link = 0;
  uint32_t samples = 0;
  uint64_t first = 0;
  uint64_t board = 0;
  SampleCount count;  ///< Of the first sample.
};
static_assert(sizeof(LinkPacketHeader) == 48);

inline constexpr size_t link_packet_overhead = sizeof(LinkPacketHeader) + sizeof(uint32_t);
inline constexpr uint32_t max_link_packet_channels =
    (max_link_packet_bytes - link_packet_overhead) / frame_samples / sizeof(uint16_t);

struct LinkPacket {
  LinkId link;
  uint64_t board = 0;
  SampleCount count;
  SampleRange range;
  ByteView samples;
};

/// Nothing, if the datagram is damaged, is of another version, or does not fit the detector.
std::optional<LinkPacket> parse_link_packet(ByteView datagram, const Geometry& geometry);
/// The length of the packets, if these bytes are several that are joined, and the first is sound.
std::optional<size_t> length_of_joined(ByteView bytes, const Geometry& geometry);
/// The link that a datagram of any version names, even if it is damaged.
std::optional<LinkId> link_named_in(ByteView datagram);
/// Whether it is an undamaged packet of version 1 or 2.
bool is_outdated_link_packet(ByteView datagram);

/// Adds the header and the checksum to a datagram that has the samples in their place. `packet.samples` is
/// not read.
void seal_link_packet(std::span<std::byte> datagram, const Geometry& geometry, const LinkPacket& packet);

/// The most samples, as a power of two, in a packet that an MTU lets through whole; at least one. Such
/// packets are all alike, which lets the kernel batch them, and a short one never lies in two frames.
int64_t samples_fitting_mtu(const Geometry& geometry, size_t mtu);

}  // namespace pluck

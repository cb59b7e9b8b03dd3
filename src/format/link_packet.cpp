#include "format/link_packet.h"

#include <isa-l/crc.h>

#include <bit>
#include <cstring>

namespace pluck {
namespace {

static_assert(std::endian::native == std::endian::little);

/// Of all but the datagram's last four bytes.
uint32_t crc_of(ByteView datagram) {
  const auto* data = reinterpret_cast<const unsigned char*>(datagram.data());
  const size_t size = datagram.size() - sizeof(uint32_t);
  return has_fast_crc() ? crc32_gzip_refl(0, data, size)
                        : crc32_gzip_refl_base(0, const_cast<unsigned char*>(data), size);
}

bool is_whole(ByteView datagram) {
  uint32_t crc = 0;
  std::memcpy(&crc, datagram.last(sizeof crc).data(), sizeof crc);
  return crc == crc_of(datagram);
}

/// Nothing, unless it has the fields that all versions share. A short one leaves the others zero.
std::optional<LinkPacketHeader> header_of(ByteView datagram) {
  if (datagram.size() < offsetof(LinkPacketHeader, board)) {
    return std::nullopt;
  }
  std::array<std::byte, sizeof(LinkPacketHeader)> bytes{};
  std::memcpy(bytes.data(), datagram.data(), std::min(datagram.size(), bytes.size()));
  const auto header = std::bit_cast<LinkPacketHeader>(bytes);
  return header.magic == LinkPacketHeader{}.magic ? std::optional(header) : std::nullopt;
}

}  // namespace

std::optional<LinkId> link_named_in(ByteView datagram) {
  const std::optional<LinkPacketHeader> header = header_of(datagram);
  return header ? std::optional(LinkId{header->link}) : std::nullopt;
}

bool is_outdated_link_packet(ByteView datagram) {
  const std::optional<LinkPacketHeader> header = header_of(datagram);
  return header && (header->version == 1 || header->version == 2) && is_whole(datagram);
}

std::optional<LinkPacket> parse_link_packet(ByteView datagram, const Geometry& geometry) {
  const std::optional<LinkPacketHeader> header = header_of(datagram);
  if (!header) {
    return std::nullopt;
  }
  const uint64_t sample_bytes = header->samples * geometry.sample_bytes();
  if (header->version != LinkPacketHeader{}.version || header->channels != geometry.channels ||
      header->samples == 0 || header->first > INT64_MAX / 2 ||
      datagram.size() != link_packet_overhead + sample_bytes || !is_whole(datagram)) {
    return std::nullopt;
  }
  const SampleIndex first{static_cast<int64_t>(header->first)};
  return LinkPacket{.link = LinkId{header->link},
                    .board = header->board,
                    .count = header->count,
                    .range = {first, first + header->samples},
                    .samples = datagram.subspan(sizeof *header, sample_bytes)};
}

std::optional<size_t> length_of_joined(ByteView bytes, const Geometry& geometry) {
  const std::optional<LinkPacketHeader> header = header_of(bytes);
  const size_t length = header ? link_packet_overhead + header->samples * geometry.sample_bytes() : SIZE_MAX;
  return length < bytes.size() && parse_link_packet(bytes.first(length), geometry) ? std::optional(length)
                                                                                   : std::nullopt;
}

void seal_link_packet(std::span<std::byte> datagram, const Geometry& geometry, const LinkPacket& packet) {
  PLUCK_CHECK(datagram.size() == link_packet_overhead + packet.range.size() * geometry.sample_bytes());
  const LinkPacketHeader header{.channels = static_cast<uint16_t>(geometry.channels),
                                .link = packet.link.value,
                                .samples = static_cast<uint32_t>(packet.range.size()),
                                .first = static_cast<uint64_t>(packet.range.begin.value),
                                .board = packet.board,
                                .count = packet.count};
  std::memcpy(datagram.data(), &header, sizeof header);
  const uint32_t crc = crc_of(datagram);
  std::memcpy(datagram.last(sizeof crc).data(), &crc, sizeof crc);
}

int64_t samples_fitting_mtu(const Geometry& geometry, size_t mtu) {
  const size_t overhead = udp_header_bytes + link_packet_overhead;
  const uint64_t fitting = (std::max(mtu, overhead) - overhead) / geometry.sample_bytes();
  return static_cast<int64_t>(std::bit_floor(std::max<uint64_t>(fitting, 1)));
}

}  // namespace pluck

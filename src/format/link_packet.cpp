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

template <class T>
T load(ByteView bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace

std::optional<LinkId> link_named_in(ByteView datagram) {
  if (datagram.size() < sizeof(LinkPacketHeader)) {
    return std::nullopt;
  }
  const auto header = load<LinkPacketHeader>(datagram);
  return header.magic == LinkPacketHeader{}.magic ? std::optional(LinkId{header.link}) : std::nullopt;
}

std::optional<LinkPacket> parse_link_packet(ByteView datagram, const Geometry& geometry) {
  if (!link_named_in(datagram)) {
    return std::nullopt;
  }
  const auto header = load<LinkPacketHeader>(datagram);
  const bool has_whole_frames = header.count % frame_samples == 0 && header.first % frame_samples == 0;
  const bool is_known = header.version == 2 || (header.version == 1 && has_whole_frames);
  const uint64_t sample_bytes = header.count * geometry.sample_bytes();
  if (!is_known || header.channels != geometry.channels || header.count == 0 ||
      header.first > INT64_MAX / 2 ||
      datagram.size() != link_packet_overhead(header.version) + sample_bytes ||
      load<uint32_t>(datagram.last(sizeof(uint32_t))) != crc_of(datagram)) {
    return std::nullopt;
  }
  const SampleIndex first{static_cast<int64_t>(header.first)};
  return LinkPacket{.version = header.version,
                    .link = LinkId{header.link},
                    .board = header.version == 1 ? 0 : load<uint64_t>(datagram.subspan(sizeof header)),
                    .range = {first, first + header.count},
                    .samples = datagram.subspan(link_packet_header_bytes(header.version), sample_bytes)};
}

void seal_link_packet(std::span<std::byte> datagram, const Geometry& geometry, const LinkPacket& packet) {
  PLUCK_CHECK(datagram.size() ==
              link_packet_overhead(packet.version) + packet.range.size() * geometry.sample_bytes());
  const LinkPacketHeader header{.version = packet.version,
                                .channels = static_cast<uint16_t>(geometry.channels),
                                .link = packet.link.value,
                                .count = static_cast<uint32_t>(packet.range.size()),
                                .first = static_cast<uint64_t>(packet.range.begin.value)};
  std::memcpy(datagram.data(), &header, sizeof header);
  if (packet.version != 1) {
    std::memcpy(&datagram[sizeof header], &packet.board, sizeof packet.board);
  }
  const uint32_t crc = crc_of(datagram);
  std::memcpy(datagram.last(sizeof crc).data(), &crc, sizeof crc);
}

int64_t samples_fitting_mtu(const Geometry& geometry, size_t mtu) {
  const size_t overhead = udp_header_bytes + link_packet_overhead(2);
  const uint64_t fitting = (std::max(mtu, overhead) - overhead) / geometry.sample_bytes();
  return static_cast<int64_t>(std::bit_floor(std::max<uint64_t>(fitting, 1)));
}

}  // namespace pluck

#pragma once

#include "format/link_packet.h"
#include "unit/ring/heap_rings.h"

namespace pluck {

/// A sound datagram with the true samples of `values_of`.
inline std::vector<std::byte> link_datagram(const Config& config, const LinkPacket& packet,
                                            LinkId values_of) {
  const std::vector<std::byte> samples = true_samples(config, values_of, packet.range);
  std::vector<std::byte> datagram(link_packet_overhead + samples.size());
  std::ranges::copy(samples, &datagram[sizeof(LinkPacketHeader)]);
  seal_link_packet(datagram, config.detector, packet);
  return datagram;
}

}  // namespace pluck

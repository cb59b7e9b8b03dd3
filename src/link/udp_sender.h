// Stands in for hardware that sends link packets, and for a network that mistreats them.
#pragma once

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// The chances, for each packet, from 0 to 1.
struct Mistreatment {
  double loss = 0;
  double duplicate = 0;
  double reorder = 0;   ///< That it changes places with its link's next packet.
  double damage = 0;    ///< That a bit of it is flipped.
  double misstamp = 0;  ///< That it is stamped 90 ms ahead, under a right checksum.
};

struct SenderOptions {
  Mistreatment mistreatment;
  /// The largest IP packet, or 0 for the route's MTU. If the route's is smaller, packets go in fragments.
  size_t mtu = 0;
  /// Whether the kernel gets several packets in one call (GSO). On one host they then reach the receiver
  /// joined, as from a network card with GRO.
  bool batched = true;
};

/// Sends the simulated samples of a readout node's links to its link node, in real time, until `end`.
Result<> send_links(const Config& config, uint32_t readout, const SenderOptions& options, DetectorTime end);

}  // namespace pluck

#pragma once

#include <optional>

#include "core/bytes.h"
#include "core/units.h"
#include "format/link_report.h"

namespace pluck {

/// One datagram, or several of one sender that the kernel has joined (GRO).
struct Datagrams {
  ByteView bytes;
  PacketSource source;
  size_t each = SIZE_MAX;  ///< The length of each but the last.
  bool was_fragmented = false;
  std::optional<DetectorTime> arrived_at = std::nullopt;  ///< By the host's clock, as the kernel noted it.
};

}  // namespace pluck

#pragma once

#include "core/bytes.h"
#include "format/link_report.h"

namespace pluck {

/// One datagram, or several of one sender that the kernel has joined (GRO).
struct Datagrams {
  ByteView bytes;
  PacketSource source;
  size_t each = SIZE_MAX;  ///< The length of each but the last.
  bool was_fragmented = false;
};

}  // namespace pluck

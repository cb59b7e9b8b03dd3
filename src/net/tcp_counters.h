// Apart from tcp.h, because the kernel's header that has these counters clashes with the C library's.
#pragma once

#include <cstdint>

#include "core/units.h"

namespace pluck {

/// What the kernel has seen of a connection.
struct TcpCounters {
  /// Those that this end sent again, less those that turned out to have arrived the first time.
  uint32_t packets_lost = 0;
  Duration least_round_trip{};
  /// Those that arrived ahead of an earlier one, which is all that a receiver sees of loss.
  uint32_t packets_out_of_order = 0;
  uint32_t packets_delivered = 0;  ///< Those that the other end has acknowledged.
  bool has_small_packets = false;  ///< Its path was found to drop large ones.
};

TcpCounters read_tcp_counters(int socket);

}  // namespace pluck

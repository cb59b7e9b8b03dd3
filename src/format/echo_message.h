#pragma once

#include <array>

#include "format/message.h"

namespace pluck {

/// From a trigger node to another or to a readout node, which sends it back with its payload. That tells a
/// slow port from one that drops large packets.
struct Echo {
  static constexpr MessageKind kind = 160;
};

/// That of a jumbo frame.
inline constexpr size_t largest_packet = 9216;

/// The payload of an Echo.
inline Bytes one_packet() {
  static constexpr std::array<std::byte, largest_packet> packet{};
  return {nullptr, packet};
}

}  // namespace pluck

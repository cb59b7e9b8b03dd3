#pragma once

#include "format/message.h"

namespace pluck {

inline constexpr FormatVersion echo_version = 4;

/// From the leader to a readout node, which sends it back with its payload. That tells a slow port from one
/// that drops large packets.
struct Echo {
  static constexpr MessageKind kind = 160;
};

}  // namespace pluck

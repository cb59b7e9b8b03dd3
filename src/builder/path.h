#pragma once

#include "core/config.h"

namespace pluck {

/// How a readout node's samples come to a builder.
enum class Path : uint8_t {
  own_host,
  port  ///< Through the switch's queue, and so by credit.
};

/// A credit that the configuration fixes applies to all nodes.
inline Path path_between(const Config& config, const Node& readout, const Node& builder) {
  return readout.host == builder.host && config.credit_bytes == 0 ? Path::own_host : Path::port;
}

}  // namespace pluck

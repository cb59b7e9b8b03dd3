#pragma once

#include <cstdint>

#include "core/units.h"

namespace pluck {

/// How long a host has been up. It outlives the host's processes, and no step of the time of day changes it.
struct Uptime {
  uint64_t boot = 0;  ///< Two readings can be compared if this is the same. With 0, none can.
  Duration length{};
};

/// Of this host. Unlike the steady clock, it goes on while the host is suspended.
Uptime read_uptime();

}  // namespace pluck

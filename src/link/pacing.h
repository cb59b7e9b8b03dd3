// How a link process shares its host's cores.
#pragma once

#include "core/config.h"

namespace pluck {

struct Pacing {
  unsigned threads = 1;
  Duration interval{};  ///< Between one thread's writes.
  unsigned fault_in_threads = 1;
  /// Further threads, which write only what the others are late with.
  unsigned reserves = 0;
};

Pacing choose_pacing(const Config& config, const Node& link_node, unsigned cores);

}  // namespace pluck

#pragma once

#include <algorithm>

#include "core/config.h"
#include "core/limit.h"

namespace pluck {

/// How many triggers may be unsaved: as many as fit a quarter of the host's free memory, which its trigger
/// nodes share. The most is eight seconds at 1 MHz.
inline int64_t most_unsaved(const Config& config, const Node& self, uint64_t free_memory) {
  /// Only named scenarios shrink it, since it decides what is refused.
  static constexpr Limit most{"unsaved triggers", 1U << 23, 1U << 23};
  constexpr uint64_t least = 1U << 20;
  /// In the sequencer, the shards and the key index together, with slack.
  constexpr uint64_t bytes_per_trigger = 2U << 10;
  const uint64_t nodes = std::ranges::count(config.nodes_of(Role::trigger), self.host, &Node::host);
  const uint64_t fit = free_memory / 4 / std::max<uint64_t>(nodes, 1) / bytes_per_trigger;
  return static_cast<int64_t>(std::min<uint64_t>(most(), std::max(least, fit)));
}

}  // namespace pluck

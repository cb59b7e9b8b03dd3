#pragma once

#include <algorithm>

#include "core/config.h"
#include "core/limit.h"
#include "format/readout_messages.h"
#include "trigger/model/node_sets.h"

namespace pluck {

/// How many triggers may be unsaved: as many as fit a quarter of the host's free memory, which its trigger
/// nodes share. The most leaves room beside ten seconds of them at 1 MHz.
inline int64_t most_unsaved(const Config& config, const Node& self, uint64_t free_memory) {
  /// Only named scenarios shrink it, since it decides what is refused.
  static constexpr Limit most{"unsaved triggers", 1U << 24, 1U << 24};
  constexpr uint64_t least = 1U << 20;
  /// In the sequencer, the shards and the key index together, with slack.
  constexpr uint64_t bytes_per_trigger = 2U << 10;
  const uint64_t nodes = std::ranges::count(config.nodes_of(Role::trigger), self.host, &Node::host);
  const uint64_t fit = free_memory / 4 / std::max<uint64_t>(nodes, 1) / bytes_per_trigger;
  return static_cast<int64_t>(std::min<uint64_t>(most(), std::max(least, fit)));
}

/// How many windows a readout node may have claimed. Its Keep has room for max_claimed_windows ranges.
/// Windows that touch make one range, so where the holds have no more frames than that, only memory bounds
/// them.
inline int64_t most_windows_on_a_node(const Config& config, int64_t unsaved) {
  /// Only named scenarios shrink it.
  static constexpr Limit most{"windows on a node", 1U << 30, 1U << 30};
  /// Of the memory that each trigger is allowed.
  constexpr int64_t windows_per_trigger = 8;
  const NodeSets sets(config);
  std::vector<int64_t> modules(sets.on_node.size());
  for (const uint32_t set : sets.of_module) {
    for (const uint32_t node : sets.nodes[set]) {
      ++modules[node];
    }
  }
  const int64_t most_modules = modules.empty() ? 0 : std::ranges::max(modules);
  const bool always_fit = most_modules * config.detector.frames_in(config.hold) <= max_claimed_windows;
  const int64_t fit = always_fit ? unsaved * windows_per_trigger * most_modules / config.detector.modules : 0;
  return std::min(static_cast<int64_t>(most()), std::max(max_claimed_windows, fit));
}

}  // namespace pluck

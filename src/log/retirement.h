// A retired storage node takes no more data, but it may have the only copies until the log calls it drained.
// Till then its silence proves as little as any other node's (S2).
#pragma once

#include <algorithm>
#include <vector>

#include "format/page.h"

namespace pluck {

/// Whether the node has passed all its data on, or an operator has given it up.
inline bool is_drained(const LogState& state, StorageId node) {
  return std::ranges::count(state.drained, node) > 0;
}

/// The other retired nodes.
inline std::vector<StorageId> draining_nodes(const LogState& state) {
  std::vector<StorageId> nodes = state.retired;
  std::erase_if(nodes, [&](StorageId node) { return is_drained(state, node); });
  return nodes;
}

}  // namespace pluck

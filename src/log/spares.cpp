#include "log/spares.h"

namespace pluck {

bool serves_only(const Config& config, const Node& node, const RangeSet<LinkId>& links) {
  return (node.role == Role::link || node.role == Role::readout || node.role == Role::finder) &&
         !links.empty() && std::ranges::all_of(config.links_of_readout(node.index), [&](LinkId link) {
           return links.contains(link);
         });
}

bool is_idle_spare(const Config& config, const Node& node, const RangeSet<LinkId>& excluded,
                   std::span<const StorageId> drained) {
  const auto is_drained = [&](const Node& storage) {
    return std::ranges::count(drained, StorageId{storage.index}) > 0;
  };
  if (!node.is_spare) {
    return false;
  }
  switch (node.role) {
    case Role::builder:
      return true;
    case Role::storage:
      return is_drained(node);
    case Role::archiver:
      return std::ranges::all_of(config.nodes_of(Role::storage), [&](const Node& storage) {
        return storage.host != node.host || is_drained(storage);
      });
    default:
      return serves_only(config, node, excluded);
  }
}

bool is_idle(const Config& config, const Node& node, const LogState& state) {
  return is_idle_spare(config, node, state.excluded, state.drained) ||
         serves_only(config, node, config.detector.links_of(state.uninstalled));
}

std::vector<StorageId> new_spares(const Config& config, const LogState& state) {
  std::vector<StorageId> nodes = spare_storage(config);
  std::erase_if(nodes,
                [&](StorageId node) { return state.storage_nodes == 0 || node.value < state.storage_nodes; });
  return nodes;
}

std::vector<StorageId> spare_storage(const Config& config) {
  std::vector<StorageId> nodes;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (node.is_spare) {
      nodes.emplace_back(node.index);
    }
  }
  return nodes;
}

}  // namespace pluck

#include "blob/storage_racks.h"

#include <map>
#include <numeric>
#include <set>

namespace pluck {

StorageRacks::StorageRacks(const Config& config) {
  std::set<std::string_view> hosts;
  std::map<std::pair<bool, std::string_view>, uint32_t> first_nodes;
  for (const Node& node : config.nodes_of(Role::storage)) {
    hosts.insert(node.host);
    const std::string_view name = node.rack.empty() ? node.host : node.rack;
    racks_.push_back(first_nodes.try_emplace({node.rack.empty(), name}, node.index).first->second);
  }
  matter_ = first_nodes.size() > 1 && first_nodes.size() < hosts.size();
  if (!matter_) {
    std::iota(racks_.begin(), racks_.end(), 0);
  }
}

size_t StorageRacks::count(std::span<const StorageId> nodes) const {
  size_t racks = 0;
  for (size_t place = 0; place < nodes.size(); ++place) {
    racks += is_new(nodes[place], nodes.first(place)) ? 1 : 0;
  }
  return racks;
}

}  // namespace pluck

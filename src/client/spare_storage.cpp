#include "client/spare_storage.h"

#include "blob/saving_domains.h"
#include "core/wording.h"

namespace pluck {

Result<> check_can_save(const Config& config, const ClusterStatus& status, std::span<const NodeId> retired) {
  constexpr size_t max_named = 4;
  StorageOrders orders;
  std::vector<const Node*> working;
  std::vector<std::string_view> idle;
  for (const Node& node : config.nodes_of(Role::storage)) {
    const std::optional<Report>& report = status.reports.at(node.id.value);
    if (std::ranges::count(retired, node.id) > 0) {
      orders.retired.emplace_back(node.index);
    } else if (report && find_metric(*report, "writable") != 0) {
      working.push_back(&node);
    } else {
      idle.push_back(node.name);
    }
  }
  const std::vector<uint32_t> domains = saving_domains(config, orders);
  const auto is_apart = [&](const Node* node) { return domains[node->index] != domains[working[0]->index]; };
  if (std::ranges::any_of(working, is_apart)) {
    return {};
  }
  if (working.size() < 2) {
    return failure("two copies need two storage nodes, and {} is at work (not {})",
                   working.empty() ? "none" : "only " + working[0]->name, some_of(idle, max_named));
  }
  if (std::ranges::any_of(working, [&](const Node* node) { return node->host != working[0]->host; })) {
    return failure("two copies need two racks, and only {} has storage nodes at work (not {})",
                   working[0]->rack, some_of(idle, max_named));
  }
  return failure("two copies need two hosts, and only {} has storage nodes at work (not {})",
                 working[0]->host, some_of(idle, max_named));
}

}  // namespace pluck

#include "client/node_list.h"

#include <algorithm>

#include "client/lockout.h"
#include "config/in_force.h"
#include "config/inquiry.h"

namespace pluck {
namespace {

/// The nodes have just answered, so it is seldom used up.
constexpr Duration patience = 5s;
constexpr Duration inquiry_interval = 1s;

}  // namespace

bool NodeList::follow() {
  const auto counts_otherwise = [&](const Node& node) {
    return world_.objection_of(node.id).value_or("").ends_with(numbers_of_nodes);
  };
  if (world_.now() < next_inquiry_ || !lockout(world_, first_) ||
      std::ranges::none_of(first_.nodes_of(Role::trigger), counts_otherwise)) {
    return false;
  }
  const std::optional<KnownConfiguration> known =
      inquire(config(), patience, [](const KnownConfiguration& each) { return !each.source.text.empty(); });
  next_inquiry_ = world_.now() + inquiry_interval;
  if (!known) {
    return false;
  }
  // Only addresses and ports are used, so the file's place does not matter.
  Result<Config> present = config_from(*known, first_, first_.dir / "pluck.toml");
  if (!present || present->nodes_of(Role::readout).size() != first_.nodes_of(Role::readout).size()) {
    return false;
  }
  Config& next = later_.emplace_back(first_);
  next.nodes = std::move(present->nodes);
  // A client may know the hosts by other addresses than they do.
  for (Node& node : next.nodes) {
    if (const auto old = std::ranges::find(first_.nodes, node.host, &Node::host); old != first_.nodes.end()) {
      node.address = old->address;
    }
  }
  world_.renumber(next);
  return true;
}

ClusterStatus NodeList::as_first_numbered(ClusterStatus status) const {
  if (later_.empty()) {
    return status;
  }
  const auto first_id = [&](NodeId node) { return first_.find_node(config().node(node).name); };
  auto reports = std::exchange(status.reports, decltype(status.reports)(first_.nodes.size()));
  auto network = std::exchange(status.network, decltype(status.network)(first_.nodes.size()));
  network.resize(reports.size());
  for (const Node& node : config().nodes) {
    if (const std::optional<NodeId> id = first_id(node.id)) {
      status.reports[id->value] = std::move(reports[node.id.value]);
      status.network[id->value] = std::move(network[node.id.value]);
    } else {
      status.added[node.name] = std::move(reports[node.id.value]);
    }
  }
  for (std::vector<NodeId>* list :
       {&status.retired, &status.not_answering, &status.not_ready, &status.heard_by_leader}) {
    for (const NodeId node : std::exchange(*list, {})) {
      if (const std::optional<NodeId> id = first_id(node)) {
        list->push_back(*id);
      }
    }
  }
  status.leader = status.leader ? first_id(*status.leader) : std::nullopt;
  return status;
}

}  // namespace pluck

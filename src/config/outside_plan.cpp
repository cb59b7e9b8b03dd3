#include "config/outside_plan.h"

#include <fmt/format.h>

namespace pluck {
namespace {

constexpr uint32_t self_triggers = 2;

Node beside(Node node, Role role, uint32_t index) {
  node.role = role;
  node.index = index;
  node.name = fmt::format("{}-{}", name_of(role), index);
  node.dir.replace_filename(node.name);
  return node;
}

}  // namespace

/// The last trigger nodes are the least likely to lead.
std::vector<Node> nodes_outside_plan(const Config& config) {
  std::vector<Node> nodes;
  for (const Node& readout : config.nodes_of(Role::readout)) {
    nodes.push_back(beside(readout, Role::finder, readout.index));
  }
  const std::span<const Node> triggers = config.nodes_of(Role::trigger);
  for (uint32_t index = 0; index < self_triggers && !triggers.empty(); ++index) {
    nodes.push_back(
        beside(triggers[triggers.size() - 1 - index % triggers.size()], Role::self_trigger, index));
  }
  return nodes;
}

bool add_outside_plan(Role role, Config& config) {
  uint64_t port = 0;
  for (const Node& node : config.nodes) {
    port = std::max<uint64_t>(port, node.port + ports_of(node.role));
  }
  for (Node& node : nodes_outside_plan(config)) {
    if (node.role == role) {
      node.id = NodeId(config.nodes.size());
      node.port = port++;
      config.nodes.push_back(std::move(node));
    }
  }
  return port <= UINT16_MAX + 1;
}

}  // namespace pluck

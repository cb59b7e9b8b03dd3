#include "monitor/silent_nodes.h"

#include <fmt/ranges.h>

#include "core/wording.h"

namespace pluck {
namespace {

constexpr size_t max_named = 8;

bool is_among(const Node* node, SilentNodes::Roles roles) {
  return std::ranges::count(roles, node->role) > 0;
}

std::string some_in(const std::set<std::string_view>& names) {
  return some_of(std::vector(names.begin(), names.end()), max_named);
}

}  // namespace

std::string some_names(const SilentNodes::Nodes& nodes) {
  std::vector<std::string_view> names;
  std::ranges::transform(nodes, std::back_inserter(names), &Node::name);
  return some_of(names, max_named);
}

SilentNodes::SilentNodes(const ClusterStatus& status, const Config& config) {
  for (const Node& node : config.nodes) {
    if (node.role != Role::link && !status.reports.at(node.id.value) && !status.is_retired(node.id)) {
      all_.push_back(&node);
      racks_.insert(node.rack);
      hosts_.insert(node.host);
    }
  }
  racks_.erase("");
  for (const Node& node : config.nodes) {
    if (status.reports.at(node.id.value)) {
      racks_.erase(node.rack);
      hosts_.erase(node.host);
    }
  }
  std::set<std::string_view> live_racks;
  std::set<std::string_view> live_hosts;
  for (const NodeId heard : status.heard_by_leader) {
    live_racks.insert(racks_.extract(config.node(heard).rack));
    live_hosts.insert(hosts_.extract(config.node(heard).host));
  }
  const auto is_out_of_sight = [&](const Node* node) {
    return node->role == Role::readout ? std::ranges::binary_search(status.heard_by_leader, node->id)
                                       : live_racks.contains(node->rack) || live_hosts.contains(node->host);
  };
  std::ranges::copy_if(all_, std::back_inserter(out_of_sight_), is_out_of_sight);
  std::erase_if(all_, is_out_of_sight);
  for (const Node* node : all_) {
    if (!racks_.contains(node->rack)) {
      (node->role == Role::readout ? readouts_ : others_).push_back(node);
    }
  }
}

SilentNodes::Nodes SilentNodes::of(Roles roles) const {
  Nodes nodes = all_;
  std::erase_if(nodes, [&](const Node* node) { return !is_among(node, roles); });
  return nodes;
}

bool SilentNodes::is_any_other(Roles roles) const {
  return std::ranges::any_of(others_, [&](const Node* node) { return is_among(node, roles); });
}

bool SilentNodes::has_host_of(Roles roles) const {
  return std::ranges::any_of(of(roles), [this](const Node* node) { return hosts_.contains(node->host); });
}

bool SilentNodes::would_all_return_with(Roles roles) const {
  std::set<std::string_view> their_hosts;
  for (const Node* node : of(roles)) {
    their_hosts.insert(node->host);
  }
  return std::ranges::all_of(others_, [&](const Node* node) {
    return is_among(node, roles) || (hosts_.contains(node->host) && their_hosts.contains(node->host));
  });
}

std::string SilentNodes::advice_for(const Nodes& nodes) const {
  PLUCK_CHECK(!nodes.empty());
  std::set<std::string_view> racks;
  std::set<std::string_view> dead_hosts;
  std::set<std::string_view> live_hosts;
  Nodes alone;
  for (const Node* node : nodes) {
    if (racks_.contains(node->rack)) {
      racks.insert(node->rack);
    } else if (hosts_.contains(node->host)) {
      dead_hosts.insert(node->host);
    } else {
      live_hosts.insert(node->host);
      alone.push_back(node);
    }
  }
  std::vector<std::string> steps;
  if (!racks.empty()) {
    steps.push_back(fmt::format("Check the power and the switch of rack {}.", some_in(racks)));
  }
  if (!dead_hosts.empty()) {
    steps.push_back(fmt::format(
        "No node of host {} answers: check its power and network, and run `pluck up --detach` there.",
        some_in(dead_hosts)));
  }
  if (!alone.empty()) {
    steps.push_back(
        fmt::format("Restart the node{}: on host {}, `kill -9` the process that `pluck nodes` shows for {}, "
                    "if any, and run "
                    "`pluck up --detach`.",
                    alone.size() > 1 ? "s" : "", some_in(live_hosts), some_names(alone)));
  }
  if (!of({Role::storage}).empty()) {
    steps.emplace_back("Stop no storage node that answers.");
  }
  return fmt::to_string(fmt::join(steps, " "));
}

}  // namespace pluck

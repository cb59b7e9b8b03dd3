#include "config/spares.h"

#include <algorithm>
#include <set>

#include "config/limits.h"
#include "config/placement.h"
#include "core/wording.h"

namespace pluck {
namespace {

constexpr size_t max_names = 4 * size_t{max_hosts};

bool is_control(Role role) {
  return role == Role::trigger || role == Role::etcd || role == Role::monitor;
}

/// Empty if `name` may stand for the node.
std::string objection_to(const std::string& name, const Node& node) {
  if (name == node.name && (node.role == Role::link || node.role == Role::archiver)) {
    return fmt::format("{} comes and goes with its {}; name that instead", name,
                       node.role == Role::link ? "readout node" : "host's storage nodes");
  }
  if (!is_control(node.role)) {
    return "";
  }
  return name == node.name
             ? fmt::format("{} is always needed; only readout nodes, builders and storage nodes are spare",
                           name)
             : fmt::format("host {} runs {}, which is always needed; name its other nodes instead", name,
                           node.name);
}

void mark_companions(Config& config) {
  std::set<std::string> storing;
  for (const Node& node : config.nodes_of(Role::storage)) {
    if (!node.is_spare) {
      storing.insert(node.host);
    }
  }
  for (Node& node : config.nodes) {
    if (node.role == Role::link) {
      node.is_spare = config.nodes_of(Role::readout)[node.index].is_spare;
    } else if (node.role == Role::archiver) {
      node.is_spare = !storing.contains(node.host);
    }
  }
}

}  // namespace

std::vector<std::string> read_spares(Section& cluster) {
  std::vector<std::string> names;
  for (const std::string& pattern : cluster.texts("spare")) {
    std::ranges::move(expand_names(pattern), std::back_inserter(names));
    if (names.size() > max_names) {
      cluster.refuse("spare", fmt::format("the limit is {} names", max_names));
      return {};
    }
  }
  return names;
}

void mark_spares(Section& cluster, std::span<const std::string> names, Config& config) {
  if (names.empty()) {
    return;
  }
  const std::set<std::string> named(names.begin(), names.end());
  std::set<std::string> unknown = named;
  for (Node& node : config.nodes) {
    for (const std::string& name : {node.host, node.name}) {
      if (!named.contains(name)) {
        continue;
      }
      if (const std::string objection = objection_to(name, node); !objection.empty()) {
        cluster.refuse("spare", objection);
        return;
      }
      unknown.erase(name);
      node.is_spare = true;
    }
  }
  if (!unknown.empty()) {
    cluster.refuse("spare", fmt::format("\"{:.64}\" is no host with nodes, and no readout node, builder or "
                                        "storage node; a spare needs its [[host]] table like any other",
                                        *unknown.begin()));
  }
  mark_companions(config);
  for (const auto& [role, least] : {std::pair(Role::readout, 1), {Role::builder, 1}, {Role::storage, 2}}) {
    if (std::ranges::count(config.nodes_of(role), false, &Node::is_spare) < least) {
      cluster.refuse("spare", fmt::format("must leave at least {}",
                                          counted(least, fmt::format("{} node", name_of(role)))));
    }
  }
}

Result<> check_format_suffices(const Config& config) {
  if (config.format.value_or(newest_version) < 6 &&
      (!config.uninstalled.empty() || std::ranges::any_of(config.nodes, &Node::is_spare))) {
    return failure(
        "cluster.spare and detector.installed need format 6, and this cluster has {}; once every host and "
        "client "
        "is upgraded, set `format = 6` in [cluster] too",
        *config.format);
  }
  return {};
}

}  // namespace pluck

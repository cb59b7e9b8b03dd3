#include "core/groups.h"

#include <algorithm>
#include <map>
#include <set>

namespace pluck {
namespace {

constexpr size_t most_host_sets = 32;
/// A builder asks the nodes of a host one after another, so a host with very many has several groups.
constexpr size_t nodes_per_part = 375;

using Modules = std::vector<ModuleId>;
using LinkRuns = std::vector<std::vector<LinkRun>>;

/// A host is named by its first readout node here, so that neighbouring sets sort next to each other.
std::map<std::set<uint32_t>, Modules> modules_by_hosts(const Config& config, const LinkRuns& runs) {
  std::map<std::string_view, uint32_t> first_nodes;
  std::vector<uint32_t> host_of;
  for (const Node& node : config.nodes_of(Role::readout)) {
    host_of.push_back(first_nodes.emplace(node.host, host_of.size()).first->second);
  }
  std::map<std::set<uint32_t>, Modules> found;
  for (ModuleId module; module.value < runs.size(); ++module) {
    std::set<uint32_t> hosts;
    for (const LinkRun& run : runs[module.value]) {
      hosts.insert(host_of[run.readout]);
    }
    found[hosts].push_back(module);
  }
  return found;
}

/// Sets that are mostly the same hosts are joined, or each of those hosts would make many small packs.
std::vector<Modules> join_overlapping(const std::map<std::set<uint32_t>, Modules>& sets) {
  std::vector<Modules> joined;
  std::set<uint32_t> all;
  size_t fewest = 0;
  for (const auto& [hosts, modules] : sets) {
    all.insert(hosts.begin(), hosts.end());
    fewest = std::min(fewest, hosts.size());
    if (2 * fewest <= all.size()) {
      joined.emplace_back();
      all = hosts;
      fewest = hosts.size();
    }
    joined.back().insert(joined.back().end(), modules.begin(), modules.end());
  }
  return joined;
}

std::vector<Modules> join_neighbours(const std::vector<Modules>& sets) {
  std::vector<Modules> joined(std::min(sets.size(), most_host_sets));
  for (size_t i = 0; i < sets.size(); ++i) {
    Modules& modules = joined[i * joined.size() / sets.size()];
    modules.insert(modules.end(), sets[i].begin(), sets[i].end());
  }
  return joined;
}

ReadoutGroup describe(const Config& config, const LinkRuns& runs, Modules modules) {
  std::set<uint32_t> readouts;
  std::set<std::string> hosts;
  for (const ModuleId module : modules) {
    for (const LinkRun& run : runs[module.value]) {
      readouts.insert(run.readout);
      hosts.insert(config.nodes_of(Role::readout)[run.readout].host);
    }
  }
  ReadoutGroup group{std::move(modules), {readouts.begin(), readouts.end()}, {hosts.begin(), hosts.end()}};
  for (const Node& builder : config.nodes_of(Role::builder)) {
    if (hosts.contains(builder.host)) {
      group.builders.push_back(builder.index);
    }
  }
  return group;
}

}  // namespace

ReadoutGroups::ReadoutGroups(const Config& config) : group_of_(config.detector.modules) {
  const LinkRuns runs = link_runs_by_module(config);
  for (Modules& modules : join_neighbours(join_overlapping(modules_by_hosts(config, runs)))) {
    std::ranges::sort(modules);
    const ReadoutGroup whole = describe(config, runs, modules);
    const size_t most_shares = std::min(modules.size(), config.nodes_of(Role::builder).size());
    std::vector<Modules> shares(std::max<size_t>(
        1, std::min(whole.readouts.size() / whole.hosts.size() / nodes_per_part, most_shares)));
    for (size_t i = 0; i < modules.size(); ++i) {
      const size_t share = i * shares.size() / modules.size();
      shares[share].push_back(modules[i]);
      group_of_[modules[i].value] = groups_.size() + share;
    }
    for (Modules& share : shares) {
      groups_.push_back(describe(config, runs, std::move(share)));
    }
  }
}

}  // namespace pluck

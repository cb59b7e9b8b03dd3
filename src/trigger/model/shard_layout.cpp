#include "trigger/model/shard_layout.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "core/groups.h"

namespace pluck {
namespace {

constexpr size_t least_hosts_for_several = 8;
constexpr uint32_t least_cores_for_lone_thread = 8;

/// The sets of groups that are linked by common hosts, each under its first group.
std::map<uint32_t, std::vector<uint32_t>> linked_groups(const ReadoutGroups& groups) {
  std::vector<uint32_t> first(groups.size());
  std::iota(first.begin(), first.end(), 0);
  std::map<std::string_view, uint32_t> group_of_host;
  for (uint32_t group = 0; group < groups.size(); ++group) {
    for (const std::string& host : groups[group].hosts) {
      const uint32_t other = group_of_host.emplace(host, group).first->second;
      const auto [earlier, later] = std::minmax({first[other], first[group]});
      std::ranges::replace(first, later, earlier);
    }
  }
  std::map<uint32_t, std::vector<uint32_t>> linked;
  for (uint32_t group = 0; group < groups.size(); ++group) {
    linked[first[group]].push_back(group);
  }
  return linked;
}

}  // namespace

ShardLayout::ShardLayout(const Config& config, uint32_t most) : shard_of_(config.detector.modules) {
  const ReadoutGroups groups(config);
  const size_t places = std::clamp(most, 1U, most_shards);
  // Each set goes where its middle module would.
  std::map<size_t, std::set<uint32_t>> groups_by_place;
  size_t dealt = 0;
  for (const auto& [first, linked] : linked_groups(groups)) {
    const size_t before = dealt;
    for (const uint32_t group : linked) {
      dealt += groups[group].modules.size();
    }
    groups_by_place[(before + dealt) * places / (2 * shard_of_.size())].insert(linked.begin(), linked.end());
  }
  for (const auto& [place, own] : groups_by_place) {
    std::set<ModuleId> modules;
    std::set<uint32_t> readouts;
    for (const uint32_t group : own) {
      modules.insert(groups[group].modules.begin(), groups[group].modules.end());
      readouts.insert(groups[group].readouts.begin(), groups[group].readouts.end());
    }
    for (const ModuleId module : modules) {
      shard_of_[module.value] = blocks_.size();
    }
    blocks_.push_back({{own.begin(), own.end()},
                       {modules.begin(), modules.end()},
                       {readouts.begin(), readouts.end()},
                       static_cast<uint32_t>(groups_by_place.size())});
  }
}

/// The other cores are for the sequencer, the clients and their decoding, and etcd.
uint32_t shard_threads(const Config& config, uint32_t cores) {
  std::set<std::string_view> hosts;
  for (const Node& node : config.nodes_of(Role::readout)) {
    hosts.insert(node.host);
  }
  if (hosts.size() < least_hosts_for_several) {
    return cores >= least_cores_for_lone_thread ? 1 : 0;
  }
  return std::min(cores / 2, most_shards);
}

}  // namespace pluck

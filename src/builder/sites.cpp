#include "builder/sites.h"

#include <algorithm>
#include <set>
#include <string_view>

namespace pluck {

Sites::Sites(const Config& config, const Node& self)
    : self_(self.index), link_runs_(link_runs_by_module(config)), builders_(1) {
  std::map<std::string_view, uint32_t> site_at;
  for (const Node& builder : config.nodes_of(Role::builder)) {
    const uint32_t site = site_at.try_emplace(builder.host, builders_.size()).first->second;
    builders_.resize(std::max<size_t>(builders_.size(), site + 1));
    builders_[site].push_back(builder.index);
    storage_.emplace_back();
  }
  for (const Node& storage : config.nodes_of(Role::storage)) {
    for (const uint32_t builder : builders_[site_at[storage.host]]) {
      storage_[builder].emplace_back(storage.index);
    }
  }
  for (const Node& readout : config.nodes_of(Role::readout)) {
    site_of_.push_back(site_at[readout.host]);
  }
  find_neighbours(config, self);
}

void Sites::find_neighbours(const Config& config, const Node& self) {
  const std::span<const Node> readouts = config.nodes_of(Role::readout);
  std::set<uint32_t> near;
  for (const std::vector<LinkRun>& runs : link_runs_) {
    if (std::ranges::any_of(runs, [&](LinkRun run) { return readouts[run.readout].host == self.host; })) {
      std::ranges::transform(runs, std::inserter(near, near.end()), &LinkRun::readout);
    }
  }
  std::set<uint32_t> builders;
  for (const uint32_t readout : near) {
    if (readouts[readout].host != self.host) {
      builders.insert(builders_[site_of_[readout]].begin(), builders_[site_of_[readout]].end());
    }
  }
  neighbour_readouts_.assign(near.begin(), near.end());
  neighbour_builders_.assign(builders.begin(), builders.end());
}

std::map<uint32_t, RangeSet<LinkId>> Sites::cut(const Job& job) const {
  std::map<uint32_t, RangeSet<LinkId>> sites;
  for (const ModuleRanges& wanted : job.wanted) {
    for (const LinkRun& run : link_runs_[wanted.module.value]) {
      sites[site_of_[run.readout]].add(run.links);
    }
  }
  if (!job.only.empty()) {
    for (auto& [site, links] : sites) {
      links = links & job.only;
    }
    std::erase_if(sites, [](const auto& site) { return site.second.empty(); });
  }
  return sites;
}

std::vector<StorageId> Sites::storage_on_slow_hosts(const Job& job) const {
  RangeSet<uint32_t> builders = job.relieved;
  builders.add(job.spared);
  std::vector<StorageId> nodes;
  for (const Range<uint32_t> range : builders.ranges) {
    for (uint32_t builder = range.begin; builder < std::min<size_t>(range.end, storage_.size()); ++builder) {
      nodes.insert(nodes.end(), storage_[builder].begin(), storage_[builder].end());
    }
  }
  return nodes;
}

uint32_t Sites::stand_in_for(uint32_t builder, const Job& job) const {
  std::vector<uint32_t> slow;
  std::vector<uint32_t> well{self_};
  for (const uint32_t neighbour : neighbour_builders_) {
    if (job.relieved.contains(neighbour)) {
      slow.push_back(neighbour);
    } else if (!job.spared.contains(neighbour)) {
      well.push_back(neighbour);
    }
  }
  const auto rank = std::ranges::find(slow, builder);
  if (rank == slow.end()) {
    return self_;
  }
  std::ranges::sort(well);
  std::vector<uint32_t> team;
  for (size_t place = (rank - slow.begin()) % well.size(); place < well.size(); place += slow.size()) {
    team.push_back(well[place]);
  }
  return std::ranges::binary_search(team, self_) ? self_ : team[job.number.value % team.size()];
}

uint32_t Sites::builder_for(uint32_t site, uint64_t turn) const {
  const std::vector<uint32_t>& builders = builders_[site];
  const bool is_own = builders.empty() || std::ranges::binary_search(builders, self_);
  return is_own ? self_ : builders[turn % builders.size()];
}

}  // namespace pluck

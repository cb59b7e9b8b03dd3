#include "trigger/model/job_limits.h"

#include <map>
#include <set>
#include <string_view>

namespace pluck {
namespace {

/// A part costs a message for each readout node, so with many nodes on a host jobs are longer.
constexpr Duration job_interval_per_node = 30us;
constexpr uint64_t gathered_part_bytes = 3U << 20;

/// Hosts without a builder make one part together.
int64_t most_links_in_a_part(const Config& config, const std::set<std::string_view>& builder_hosts,
                             std::span<const LinkRun> module) {
  std::map<std::string_view, int64_t> links;
  int64_t most = 0;
  for (const LinkRun& run : module) {
    const std::string_view host = config.nodes_of(Role::readout)[run.readout].host;
    most = std::max(most, links[builder_hosts.contains(host) ? host : ""] += run.links.size());
  }
  return most;
}

}  // namespace

std::vector<uint64_t> most_gathered_bytes(const Config& config, const ReadoutGroups& groups) {
  std::set<std::string_view> builder_hosts;
  for (const Node& builder : config.nodes_of(Role::builder)) {
    builder_hosts.insert(builder.host);
  }
  const std::vector<std::vector<LinkRun>> runs = link_runs_by_module(config);
  std::vector<uint64_t> limits;
  for (const ReadoutGroup& group : groups) {
    int64_t most_links = 1;
    for (const ModuleId module : group.modules) {
      most_links = std::max(most_links, most_links_in_a_part(config, builder_hosts, runs[module.value]));
    }
    // A job may be all of one module, and then no part has more than this share of it.
    const uint64_t parts = config.detector.links_per_module / most_links;
    limits.push_back(std::max(most_job_bytes(config.detector, group),
                              parts > 1 ? std::min(max_job_bytes, parts * gathered_part_bytes) : 0));
  }
  return limits;
}

Duration job_interval(const Config& config, const ReadoutGroups& groups) {
  const std::span<const Node> readouts = config.nodes_of(Role::readout);
  const auto nodes_on_first_host = std::ranges::count(readouts, groups[0].hosts.front(), &Node::host);
  return std::max(job_interval_per_node * nodes_on_first_host, nodes_on_first_host < std::ssize(readouts)
                                                                   ? job_interval_between_hosts
                                                                   : shortest_job_interval);
}

}  // namespace pluck

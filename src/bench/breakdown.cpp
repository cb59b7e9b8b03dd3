#include "bench/breakdown.h"

#include <algorithm>

namespace pluck {
namespace {

template <class Stages, size_t Count>
void subtract_each(std::vector<Stages>& later, const std::vector<Stages>& earlier,
                   const std::array<NamedStage<Stages>, Count>& stages) {
  for (size_t i = 0; i < std::min(later.size(), earlier.size()); ++i) {
    for (const NamedStage<Stages>& stage : stages) {
      (later[i].*stage.times).subtract(earlier[i].*stage.times);
    }
  }
}

std::optional<StageTimes> times_between(const std::optional<StageTimes>& before,
                                        std::optional<StageTimes> after) {
  if (before && after && before->epoch == after->epoch) {
    for (const auto& stage : leader_stages) {
      ((*after).*stage.times).subtract((*before).*stage.times);
    }
    subtract_each(after->groups, before->groups, group_stages);
    subtract_each(after->builders, before->builders, builder_stages);
  }
  return after;
}

std::vector<HostStages> by_host(std::span<const Node> builders, std::span<const BuilderStages> stages) {
  std::map<std::string, BuilderStages> sums;
  for (size_t i = 0; i < std::min(builders.size(), stages.size()); ++i) {
    if (stages[i].fetch.count() > 0) {
      sums[builders[i].host].fetch.add(stages[i].fetch);
      sums[builders[i].host].store.add(stages[i].store);
    }
  }
  std::vector<HostStages> hosts;
  hosts.reserve(sums.size());
  for (const auto& [host, sum] : sums) {
    hosts.push_back({host, sum});
  }
  std::ranges::stable_sort(hosts, std::greater{}, &HostStages::part_time);
  return hosts;
}

NetworkUse use_between(const NetworkCounts& before, const NetworkCounts& after) {
  const double length = seconds(std::max(after.age - before.age, 1ns));
  return {1,
          static_cast<double>(after.messages_sent - before.messages_sent) / length,
          static_cast<double>(after.messages_received - before.messages_received) / length,
          after.remote_bytes_sent - before.remote_bytes_sent,
          after.remote_bytes_received - before.remote_bytes_received,
          after.connections};
}

/// A thread that began in between counts from 0.
void add_threads(ThreadsByName& uses, const NetworkCounts& before, const NetworkCounts& after) {
  const double length = seconds(std::max(after.age - before.age, 1ns));
  for (const ThreadTime& last : after.threads) {
    const auto found = std::ranges::find(before.threads, last.id, &ThreadTime::id);
    const ThreadTime first = found != before.threads.end() ? *found : ThreadTime{};
    const double cores = seconds(last.running - first.running) / length;
    ThreadUse& use = uses[last.name];
    ++use.threads;
    use.running += last.running - first.running;
    use.cores += cores;
    use.busiest_cores = std::max(use.busiest_cores, cores);
    use.waiting_cores += seconds(last.waiting - first.waiting) / length;
  }
}

std::string part_played(const Node& node, const ClusterStatus& status) {
  if (node.role != Role::trigger) {
    return std::string(name_of(node.role));
  }
  return node.id == status.leader ? "leader" : "standby";
}

}  // namespace

void NetworkUse::add(const NetworkUse& other) {
  nodes += other.nodes;
  messages_sent_hz += other.messages_sent_hz;
  messages_received_hz += other.messages_received_hz;
  remote_bytes_sent += other.remote_bytes_sent;
  remote_bytes_received += other.remote_bytes_received;
  connections += other.connections;
}

std::vector<std::pair<std::string_view, CoarseHistogram>> Breakdown::stages() const {
  if (!times) {
    return {};
  }
  std::vector<std::pair<std::string_view, CoarseHistogram>> all{
      {"intake", times->intake}, {"ready", times->ready}, {"plan", times->plan}};
  for (const auto& stage : group_stages) {
    CoarseHistogram& sum = all.emplace_back(stage.name, CoarseHistogram{}).second;
    for (const GroupStages& group : times->groups) {
      sum.add(group.*stage.times);
    }
  }
  all.emplace_back("commit", times->commit);
  return all;
}

uint64_t Breakdown::bytes_between_hosts() const {
  uint64_t bytes = 0;
  for (const auto& [role, use] : roles) {
    bytes += use.remote_bytes_sent;
  }
  return bytes;
}

Breakdown break_down(const Config& config, const ClusterStatus& before, const ClusterStatus& after) {
  Breakdown breakdown{.times = times_between(before.stages, after.stages)};
  const std::span<const Node> builders = config.nodes_of(Role::builder);
  std::ranges::transform(builders, std::back_inserter(breakdown.builder_names), &Node::name);
  if (breakdown.times) {
    breakdown.hosts = by_host(builders, breakdown.times->builders);
  }
  for (const Node& node : config.nodes) {
    const std::optional<NetworkCounts>& first = before.network.at(node.id.value);
    const std::optional<NetworkCounts>& last = after.network.at(node.id.value);
    if (first && last && first->process == last->process) {
      const NetworkUse use = use_between(*first, *last);
      breakdown.roles[std::string(name_of(node.role))].add(use);
      breakdown.leader = node.id == after.leader ? use : breakdown.leader;
      add_threads(breakdown.threads[part_played(node, after)], *first, *last);
    } else if (node.role != Role::link && !after.is_retired(node.id)) {
      breakdown.uncounted.push_back(node.name);
    }
  }
  return breakdown;
}

}  // namespace pluck

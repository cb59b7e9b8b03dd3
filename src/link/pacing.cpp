#include "link/pacing.h"

#include <cmath>

namespace pluck {
namespace {

constexpr Duration shortest_interval = 1ms;
/// Well within the time for which a readout node lets a fetch wait.
constexpr Duration longest_interval = 50ms;
/// Each wake-up visits the state of every link, which has left the cache meanwhile. With this much of the
/// interval for each link, that takes about a hundredth of the thread.
constexpr Duration interval_per_link = 20us;
constexpr Duration longest_interval_for_links = 4ms;
constexpr int64_t wakes_per_core_second = 2500;

/// What one thread is asked to do, which leaves it time to catch up. A frame costs as much as some more
/// bytes.
constexpr double thread_bytes_per_second = 2.5e9;
constexpr double frame_overhead_bytes = 512;
/// With less, one thread catches up by itself even while it is ten times as slow as usual.
constexpr double least_load_for_reserves = 1e9;

}  // namespace

Pacing choose_pacing(const Config& config, const Node& link_node, unsigned cores) {
  const Geometry& geometry = config.detector;
  const auto links = static_cast<unsigned>(config.links_of_readout(link_node.index).size());
  const auto processes =
      static_cast<unsigned>(std::ranges::count(config.nodes_of(Role::link), link_node.host, &Node::host));
  const unsigned own_cores = std::max(cores / processes, 1U);

  const double frame_cost = static_cast<double>(geometry.frame_bytes()) + frame_overhead_bytes;
  const double load = links * frame_cost / seconds(geometry.frame_period());
  const auto threads = static_cast<unsigned>(
      std::clamp<double>(std::ceil(load / thread_bytes_per_second), 1, std::min(own_cores, links)));

  const Duration fair_interval = Duration{1s} * processes * threads / (wakes_per_core_second * cores);
  const Duration for_links = std::min(interval_per_link * links / threads, longest_interval_for_links);
  const unsigned reserves = load < least_load_for_reserves
                                ? 0
                                : std::min(std::max(threads, 2U), std::min(own_cores, links) - threads);
  return {threads, std::clamp(std::max(fair_interval, for_links), shortest_interval, longest_interval),
          own_cores, reserves};
}

}  // namespace pluck

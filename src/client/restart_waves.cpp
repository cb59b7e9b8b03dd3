#include "client/restart_waves.h"

#include <algorithm>

#include "client/single_copies.h"

namespace pluck {
namespace {

/// A wave is at most this part of the nodes of its role that are at work.
constexpr size_t least_waves = 8;

class Wave {
 public:
  Wave(const Config& config, const ClusterStatus& status, const Node& first)
      : config_(config), status_(status), first_(first) {}

  size_t most() const {
    const size_t part = count_at_work([](const Node& /*node*/) { return true; }) / least_waves;
    if (first_.role != Role::storage) {
      return first_.role == Role::trigger || first_.role == Role::etcd ? 1 : part;
    }
    // Both copies of a record are then in two racks, and this rack goes on taking its share of them.
    const auto is_in_rack = [&](const Node& node) { return node.rack == first_.rack; };
    const auto has_other_rack = [&](const Node& node) { return is_data_storage(node) && !is_in_rack(node); };
    const bool are_racks_apart = is_data_storage(first_) && count_at_work(has_other_rack) > 0 &&
                                 count_single_rack_blobs(config_, status_) == 0;
    return are_racks_apart ? std::min(part, count_at_work(is_in_rack) / 2) : 1;
  }

  bool takes(const Node& node) const {
    return node.role == first_.role &&
           (node.role != Role::storage || (is_data_storage(node) && node.rack == first_.rack));
  }

 private:
  /// The log's pages are on the trigger nodes' hosts.
  bool is_data_storage(const Node& node) const {
    return !node.rack.empty() &&
           std::ranges::count(config_.nodes_of(Role::trigger), node.host, &Node::host) == 0;
  }

  size_t count_at_work(const auto& is_meant) const {
    return std::ranges::count_if(config_.nodes_of(first_.role), [&](const Node& node) {
      const std::optional<Report>& report = status_.reports.at(node.id.value);
      return report && report->ready && is_meant(node) && !status_.is_retired(node.id);
    });
  }

  const Config& config_;
  const ClusterStatus& status_;
  const Node& first_;
};

}  // namespace

std::vector<const Node*> wave_of(const Config& config, const ClusterStatus& status,
                                 std::span<const StaleNode> stale, const Node& first, size_t proven) {
  const Wave wave(config, status, first);
  const size_t most = std::min(wave.most(), proven + 1);
  std::vector<const Node*> nodes{&first};
  for (const StaleNode& one : stale) {
    // Each must be one that could go by itself.
    if (nodes.size() < most && one.node != &first && wave.takes(*one.node) &&
        next_restart_step(config, status, {&one, 1}).node != nullptr) {
      nodes.push_back(one.node);
    }
  }
  return nodes;
}

}  // namespace pluck

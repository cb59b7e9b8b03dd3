#include "client/restart_order.h"

#include <algorithm>

namespace pluck {
namespace {

/// A bad program shows first where it costs least.
constexpr std::array turns{Role::monitor, Role::etcd,     Role::trigger, Role::builder,     Role::storage,
                           Role::readout, Role::archiver, Role::finder,  Role::self_trigger};

using Hindrance = std::optional<std::string>;

class RestartOrder {
 public:
  RestartOrder(const Config& config, const ClusterStatus& status, std::span<const StaleNode> stale)
      : config_(config), status_(status), stale_(stale.begin(), stale.end()) {
    std::ranges::sort(stale_, {}, [&](const StaleNode& one) {
      return std::tuple(std::ranges::find(turns, one.node->role), leads(*one.node), one.node->index);
    });
  }

  RestartStep next() const {
    const LogState* const state = log_state(status_);
    if (!status_.leader || state == nullptr) {
      return {.hindrance = "no leader answers; `pluck status` says what the cluster waits for"};
    }
    if (!state->dumps.open.empty()) {
      return {.hindrance = "a dump is not saved yet; `pluck status` shows how far it is",
              .awaits_dump = true};
    }
    for (const StaleNode& one : stale_) {
      if (!hindrance_of(one)) {
        return {one.node, leads(*one.node) ? &successor() : nullptr};
      }
    }
    return {.hindrance = hindrance_of(stale_.front()).value()};
  }

 private:
  bool leads(const Node& node) const { return status_.leader == node.id; }
  bool answers(const Node& node) const { return status_.reports.at(node.id.value).has_value(); }
  bool is_ready(const Node& node) const { return answers(node) && status_.reports[node.id.value]->ready; }
  bool is_stale(const Node& node) const { return std::ranges::count(stale_, &node, &StaleNode::node) > 0; }

  /// It may be failing from this very change, or another operator may be restarting it.
  bool has_failed(const Node& node) const {
    const auto answers_beside = [&](const Node& other) { return other.host == node.host && answers(other); };
    return !answers(node) && !status_.is_retired(node.id) &&
           std::ranges::any_of(config_.nodes, answers_beside);
  }

  const Node& successor() const {
    const std::span<const Node> nodes = config_.nodes_of(Role::trigger);
    return *std::ranges::find_if(nodes, [&](const Node& node) { return !leads(node); });
  }

  Hindrance hindrance_of(const StaleNode& stale) const {
    const Node& node = *stale.node;
    if (stale.is_behind) {
      return fmt::format(
          "host {0} has not taken up the configuration in force; see logs/supervisor-{0}.log there",
          node.host);
    }
    for (const Node& other : config_.nodes_of(node.role)) {
      if (Hindrance hindrance = other.id != node.id ? hindrance_by(other, node) : std::nullopt) {
        return hindrance;
      }
    }
    if (node.role == Role::storage && status_.single_copy_blobs != 0) {
      return fmt::format(
          "{} may have the only copy of some data; repeat this once `pluck status` shows no single copies",
          node.name);
    }
    return std::nullopt;
  }

  Hindrance hindrance_by(const Node& other, const Node& node) const {
    if ((node.role == Role::trigger || node.role == Role::etcd) && !is_ready(other)) {
      return fmt::format("{} is needed while {} is not ready; bring that back first", node.name, other.name);
    }
    if (has_failed(other)) {
      return fmt::format("{} is needed while {} does not answer; mend that first, by its log on host {}",
                         node.name, other.name, other.host);
    }
    // Saving may need it, and its next process could never tell what it shares with the absent one.
    if (node.role == Role::storage && is_absent(status_, other) && !status_.is_retired(other.id)) {
      return fmt::format("{} is needed while {} is out; bring that back first, or retire it", node.name,
                         other.name);
    }
    if (leads(node) && is_stale(other)) {
      return fmt::format("{} leads, and goes after {}", node.name, other.name);
    }
    return std::nullopt;
  }

  const Config& config_;
  const ClusterStatus& status_;
  std::vector<StaleNode> stale_;
};

}  // namespace

RestartStep next_restart_step(const Config& config, const ClusterStatus& status,
                              std::span<const StaleNode> stale) {
  return RestartOrder(config, status, stale).next();
}

}  // namespace pluck

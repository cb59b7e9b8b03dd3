// Which stale node may be restarted now. Each step follows from the cluster's present state alone, so a
// restart that was cut short can be repeated, and two operators mostly choose the same node.
#pragma once

#include <span>
#include <string>

#include "client/status.h"

namespace pluck {

struct StaleNode {
  const Node* node = nullptr;
  bool is_behind = false;  ///< Its host has not heard of the change, so it would come back as it is.
};

struct RestartStep {
  const Node* node = nullptr;  ///< Null if none may go now.
  /// If `node` leads, it is only to hand over to this one.
  const Node* successor = nullptr;
  std::string hindrance;  ///< Of the first in turn, if none may go, and what to do about it.
  bool awaits_dump = false;
};

/// `status` must be of all nodes, and `stale` not empty.
RestartStep next_restart_step(const Config& config, const ClusterStatus& status,
                              std::span<const StaleNode> stale);

}  // namespace pluck

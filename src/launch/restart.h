// `pluck restart`: replaces the stale nodes one at a time, while the cluster goes on. It keeps no state, so
// it may be ended at any moment.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

struct RestartOptions {
  std::filesystem::path config_file;
  std::optional<std::string> host;  ///< Only its nodes.
  bool is_for_settings = false;     ///< Leaves the nodes whose program alone has changed.
  /// For a node's turn to come, and again for it to be ready.
  Duration limit = 60s;
  bool outlasts_dumps = true;  ///< Whether `limit` counts only from the end of a dump.
  /// Hears of each node once it is back, and which version it runs.
  std::function<void(const Node&, const std::string& version, Duration took)> on_restart;
};

/// As the leader has it, with this machine's folders. It waits some seconds for a leader.
Result<Config> configuration_in_force(const Config& own, const std::filesystem::path& file);

/// Returns how many nodes it has restarted. It passes over silent nodes, and fails if any other stays stale.
Result<size_t> restart_stale_nodes(const Config& own, const RestartOptions& options);

}  // namespace pluck

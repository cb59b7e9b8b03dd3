#include "launch/old_markers.h"

#include <algorithm>

#include "client/client.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

fs::path marker(const Config& config, const Node& node, std::string_view kind) {
  return config.dir / fmt::format("{}.{}", node.name, kind);
}

/// It fails, and does not retire the node again, if that has been reinstated meanwhile.
void give_up(const Config& config, StorageId node, const LogState& state) {
  std::ignore = Client::connect(config).and_then([&](const std::unique_ptr<Client>& client) {
    return client->command(
        SetRetired{.storage = node, .retired = true, .beside = state.retired, .is_gone = true});
  });
}

}  // namespace

bool has_old_marker(const Config& config, const Node& node) {
  std::error_code ignored;
  return (node.role == Role::storage || node.role == Role::etcd) &&
         fs::exists(marker(config, node, "retired"), ignored);
}

bool was_left_out_by_old_marker(const Config& config, const Node& node) {
  std::error_code ignored;
  return has_old_marker(config, node) && !fs::exists(marker(config, node, "draining"), ignored);
}

void migrate_old_markers(const Host& host, const LogState& state) {
  const Config& config = host.config();
  for (const Node& node : config.nodes) {
    // Hosts may share a folder, and each sees to its own nodes.
    std::error_code ignored;
    const bool is_own = node.host == host.name();
    if (!has_old_marker(config, node) ||
        (!is_own && fs::exists(lock_file(config, supervisor_of(node.host)), ignored))) {
      continue;
    }
    const StorageId id{node.index};
    if (is_own && node.role == Role::storage && was_left_out_by_old_marker(config, node) &&
        std::ranges::count(state.retired, id) > std::ranges::count(state.drained, id)) {
      give_up(config, id, state);
    } else {
      fs::remove(marker(config, node, "retired"), ignored);
      fs::remove(marker(config, node, "draining"), ignored);
    }
  }
}

}  // namespace pluck

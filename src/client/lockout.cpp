#include "client/lockout.h"

#include <algorithm>

#include "client/client.h"

namespace pluck {

std::optional<Error> lockout(const SocketWorld& world, const Config& config) {
  const std::span<const Node> nodes = config.nodes_of(Role::trigger);
  size_t refusing = 0;
  for (const Node& node : nodes) {
    if (world.is_open(peer_of(node))) {
      return std::nullopt;
    }
    refusing += world.objection_of(node.id) ? 1 : 0;
  }
  return 2 * refusing > nodes.size() ? world.refusal() : std::nullopt;
}

Result<> check_admitted(const Config& config) {
  const Result<ClusterStatus> status = Client::connect(config).and_then(&Client::status);
  PLUCK_TRY(status);
  if (status->refusal && std::ranges::none_of(status->reports, &std::optional<Report>::has_value)) {
    return tl::unexpected(*status->refusal);
  }
  return {};
}

}  // namespace pluck

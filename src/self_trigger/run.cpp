#include "self_trigger/run.h"

#include "net/socket_world.h"
#include "self_trigger/self_trigger_node.h"

namespace pluck {

Result<> run_self_trigger(const Config& config, const Node& node) {
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  (*world)->run(*make_self_trigger(**world, config));
  return {};
}

}  // namespace pluck

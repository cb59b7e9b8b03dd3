#include "trigger/run.h"

#include "etcd/etcd_register.h"
#include "net/socket_world.h"
#include "trigger/trigger_node.h"

namespace pluck {

Result<> run_trigger(const Config& config, const Node& node) {
  const auto world = SocketWorld::create(config, node.id);
  PLUCK_TRY(world);
  const auto etcd = connect_etcd(**world, config, node.host);
  PLUCK_TRY(etcd);
  (*world)->run(*make_trigger_node(**world, **etcd, config, node));
  return {};
}

}  // namespace pluck

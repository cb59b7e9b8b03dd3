#pragma once

#include <memory>
#include <string>

#include "net/register.h"
#include "net/socket_world.h"

namespace pluck {

/// The Register in the cluster's etcd, which need not be up yet. Its callbacks run on the world's thread. The
/// world and the configuration must outlive it. `host` is the caller's.
Result<std::unique_ptr<Register>> connect_etcd(SocketWorld& world, const Config& config, std::string host);

}  // namespace pluck

#pragma once

#include <optional>

#include "net/socket_world.h"

namespace pluck {

/// Why waiting for a leader is hopeless, if it is: most trigger nodes refuse this client's credentials,
/// configuration or version, or have no seat for it, and none has let it in. One badly set host is no reason
/// to give up.
std::optional<Error> lockout(const SocketWorld& world, const Config& config);

/// For a command that would take a refusal for silence. It fails with the cause if nodes refuse this program
/// and none answers.
Result<> check_admitted(const Config& config);

}  // namespace pluck

#pragma once

#include <sys/types.h>

namespace pluck {

/// Tells systemd that the service has started, if it is waiting for that. See sd_notify(3).
void notify_systemd();

/// Whether the process runs in a pluck-node@ unit, so that systemd restarts it.
bool is_in_node_unit(pid_t pid);

}  // namespace pluck

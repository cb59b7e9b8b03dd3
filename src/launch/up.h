#pragma once

#include <functional>

#include "launch/host.h"
#include "launch/supervisor.h"

namespace pluck {

inline constexpr Duration default_start_limit = 180s;

/// Fails if one of the host's readout nodes is not running, and has left claims that this program would not
/// take up.
Result<> check_left_claims(const Host& host);

/// If a `pluck up` in the foreground supervises the host and another program has been installed in its place,
/// this has it start a supervisor of that program. No node ends. The caller must not hold the LaunchLock.
Result<> renew_attached_supervisor(const Host& host, const Launcher& launcher);
/// The host's nodes that `pluck restart` would give another program.
size_t count_nodes_of_other_program(const Host& host);

/// Checks memory, ports and etcd, makes the credentials, puts the configuration in force, and starts a
/// supervisor, which starts the nodes that are not running. It takes over from the host's present supervisor,
/// unless that is attached: a service manager would end all nodes with it. Returns the one in charge.
Result<pid_t> start_supervisor(const Host& host, const Launcher& launcher);

/// Returns once the host's nodes are ready and, if it is the only host, a leader answers. Nodes that depend
/// on other hosts need only answer. It fails early if a node keeps giving up, or once `cancelled` says so.
/// If the host's copy of `config_file` is replaced meanwhile, it goes by the new one.
Result<> wait_until_ready(const Host& host, const std::filesystem::path& config_file, Duration limit,
                          const std::function<bool()>& cancelled);

/// Whether the host has a supervisor. Another `up` leaves it without one for a moment, and `down` for good.
bool stays_supervised(const Host& host);

}  // namespace pluck

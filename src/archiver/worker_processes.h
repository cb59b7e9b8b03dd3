// Each task runs in a process of its own, which has none of the node's locks, badges or ports. One that hangs
// in a mount can be killed or left behind, and holds up neither the node nor `pluck down`.
#pragma once

#include <functional>

#include "archiver/archive_work.h"
#include "net/socket_world.h"

namespace pluck {

/// The hidden command that calls work_for_archiver().
inline constexpr const char* archive_worker_command = "archive-worker";

std::unique_ptr<ArchiveWork> make_worker_processes(SocketWorld& world, const Config& config,
                                                   const std::filesystem::path& config_file);

/// Does the one task that comes on standard input, which is a socket.
Result<> work_for_archiver();

}  // namespace pluck

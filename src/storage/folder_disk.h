#pragma once

#include <memory>

#include "net/socket_world.h"
#include "storage/disk.h"

namespace pluck {

/// A Disk on a storage node's real folder. Worker threads make the system calls, so the machine's thread
/// never waits, and each kind of request has its own, so pages never wait behind packs, nor either behind
/// reads. `on_moved` is called before each answer while the MoveGuard objects.
std::unique_ptr<Disk> open_folder_disk(
    SocketWorld& world, const Config& config, const Node& node, std::function<void()> on_moved = [] {});

}  // namespace pluck

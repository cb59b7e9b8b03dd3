#pragma once

#include <memory>

#include "net/socket_world.h"
#include "storage/bookmark_store.h"

namespace pluck {

/// The file <cluster dir>/NODE.bookmark, which is written on a thread of its own.
std::unique_ptr<BookmarkStore> open_bookmark_file(SocketWorld& world, const Config& config, const Node& node);

}  // namespace pluck

#pragma once

#include <memory>

#include "net/socket_world.h"
#include "storage/bookmark_store.h"

namespace pluck {

/// <cluster dir>/NODE.bookmark
std::filesystem::path bookmark_path(const Config& config, const Node& node);
/// Nothing if there is none, or it is damaged.
std::optional<Bookmark> read_bookmark(const std::filesystem::path& path);

/// The node's bookmark file, which is written on a thread of its own.
std::unique_ptr<BookmarkStore> open_bookmark_file(SocketWorld& world, const Config& config, const Node& node);

}  // namespace pluck

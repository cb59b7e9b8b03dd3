#pragma once

#include <memory>

#include "net/socket_world.h"
#include "storage/bookmark_store.h"

namespace pluck {

/// <cluster dir>/NODE.bookmark
std::filesystem::path bookmark_path(const Config& config, const Node& node);
/// With its page note, NODE.page.bookmark. Nothing if there is none, or it is damaged.
std::optional<Bookmark> read_bookmark(const std::filesystem::path& path);

/// The node's bookmark files, which are written on threads of their own.
std::unique_ptr<BookmarkStore> open_bookmark_file(SocketWorld& world, const Config& config, const Node& node);

}  // namespace pluck

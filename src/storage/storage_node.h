#pragma once

#include <memory>

#include "net/world.h"
#include "storage/bookmark_store.h"
#include "storage/disk.h"

namespace pluck {

/// All arguments must outlive the node, and the disk and the store must call back no more once the node is
/// gone.
std::unique_ptr<Machine> make_storage_node(World& world, Disk& disk, BookmarkStore& bookmarks,
                                           const Config& config, const Node& self);

}  // namespace pluck

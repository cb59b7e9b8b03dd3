#pragma once

#include "blob/blob_store.h"

namespace pluck {

/// As BlobStore::create(), for a trigger node. It knows which storage nodes share that node's port.
std::unique_ptr<BlobStore> make_leaders_blob_store(World& world, const Config& config, const Node& self);

}  // namespace pluck

// A batch's path through the builders:
//
// 1. Batches cuts it into parts by their Sites, and hands each to a builder there or keeps it.
// 2. That builder's PartMaker opens a PackDraft, which RequestList cuts into requests.
// 3. Fetcher copies each from LocalRings, or sends it as the Cap allows and keeps it in OpenRequests until
// its
//    reply has been checked.
// 4. Once each piece has come or been handed back, the draft becomes a pack, which BlobStore stores twice.
// 5. Batches gathers the parts, and the leader hears JobDone.
#pragma once

#include <memory>

#include "builder/local_rings.h"
#include "net/world.h"

namespace pluck {

/// A builder turns jobs into packs: it fetches the samples, stores them twice and tells the leader. It
/// keeps nothing that cannot be redone, so it may be killed or forgotten at any moment.
std::unique_ptr<Machine> make_builder(World& world, const Config& config, const Node& self,
                                      FindRings find_rings = {});

}  // namespace pluck

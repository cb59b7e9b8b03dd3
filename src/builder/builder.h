// A job's path through a builder:
//
// 1. It becomes a PackDraft, and RequestList cuts it into requests.
// 2. Fetcher sends each as Credit allows, and keeps it in OpenRequests until its reply has been checked. The
//    samples come with the reply, or from LocalRings. Meanwhile SourceWatch judges the nodes that owe
//    replies, and NetworkGauge fits the credit to the network.
// 3. Once each piece has come or been handed back, the draft is compressed into a pack.
// 4. BlobStore stores the pack twice, and the leader hears JobDone.
#pragma once

#include <memory>

#include "builder/local_rings.h"
#include "net/world.h"

namespace pluck {

/// A builder turns each job into one pack: it fetches the samples, stores them twice and tells the leader. It
/// keeps nothing that cannot be redone, so it may be killed or forgotten at any moment.
std::unique_ptr<Machine> make_builder(World& world, const Config& config, const Node& self,
                                      FindRings find_rings = {});

}  // namespace pluck

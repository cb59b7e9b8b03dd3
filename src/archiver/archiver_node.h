// An archiver follows the leader's orders: it has each of its volumes made whole, and deals their packs to
// the hosts. It is fit for that while its latest look at the folders has gone well.
//
// It keeps nothing on disk, and no promise depends on there being only one at work on a volume.
#pragma once

#include "archiver/archive_work.h"
#include "net/world.h"

namespace pluck {

class ArchiveScrubber;

/// All arguments must outlive it.
std::unique_ptr<Machine> make_archiver_node(World& world, ArchiveWork& work, const Config& config,
                                            const Node& self, ArchiveScrubber* scrubber = nullptr);

}  // namespace pluck

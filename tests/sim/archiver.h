// An archiver node as the product has it, with a stand-in for its work on files.
//
// The stand-in reads the log and the packs from the storage nodes, as the real workers do, so it has only
// what the cluster still had.
#pragma once

#include "sim/archive_folders.h"

namespace pluck::sim {

std::unique_ptr<Machine> make_archiver(World& world, ArchiveFolders& folders, const Config& config,
                                       const Node& self);

}  // namespace pluck::sim

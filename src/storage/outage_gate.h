#pragma once

#include <functional>
#include <memory>

#include "net/world.h"
#include "storage/disk.h"

namespace pluck {

/// Runs the storage node that `make_node` makes on the disk that it is given, and silences the node while
/// the disk is out.
///
/// The copies on such a disk are as good as gone, though the inventory still lists them. So the node acts as
/// a frozen one does, and its partners, writers and readers need no other rules. Only AskReport gets an
/// answer, which names the cause.
std::unique_ptr<Machine> make_outage_gate(World& world, Disk& disk,
                                          const std::function<std::unique_ptr<Machine>(Disk&)>& make_node);

}  // namespace pluck

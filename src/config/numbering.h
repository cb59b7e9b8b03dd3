// Gives nodes their numbers and ports, so that an edit of the file changes as few of them as it can.
//
// A storage node's number belongs to the data in its folder, a readout node's to its cables, and every port
// to firewalls and running programs. A cluster without a past is numbered in the order of the file.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/config.h"

namespace pluck {

inline constexpr uint32_t unnumbered = UINT32_MAX;

/// `places` are all the nodes of one role, in the order of the file. Each that is `unnumbered` gets the
/// number that it had in `earlier`, or else the lowest that is free.
void assign_numbers(std::span<NodePlace> places, std::span<const NodePlace> earlier);

/// Each node keeps its port from `earlier`. The others get the lowest that are free, in the order of
/// `places`.
void assign_ports(std::span<NodePlace> places, std::span<const NodePlace> earlier);

}  // namespace pluck

#pragma once

#include "trigger/dumps/dump_capacity.h"

namespace pluck {

/// How the disks that answer are divided, whatever is on them.
struct DiskDivision {
  DumpReserve reserve;
  uint64_t ordinary_bytes = 0;  ///< The rest.
};

/// Reserves what a dump of the whole detector that is this long would need, where it would need it, but at
/// most half of each node's disk (S12). `rates` are as in DumpCapacity::room().
DiskDivision divide_disks(std::span<const PackRoom> rooms, std::span<const DumpPlace> places,
                          std::span<const double> rates, Duration length);

}  // namespace pluck

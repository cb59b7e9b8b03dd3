#pragma once

#include <vector>

#include "core/config.h"

namespace pluck {

/// Where one readout node's share of a dump goes while all is well.
struct DumpPlace {
  StorageId first;   ///< On its own host, if that has a node in service.
  StorageId second;  ///< Apart from the first, and in another rack, as far as any node is.
};

/// By readout node. The links are spread evenly, and control hosts are the last choice. Like the rest of the
/// layout (storage_layout.h), every node works out the same, and it only steers.
std::vector<DumpPlace> dump_places(const Config& config, const std::vector<StorageId>& retired);

}  // namespace pluck

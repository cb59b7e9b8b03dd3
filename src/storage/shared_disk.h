#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/config.h"
#include "format/storage_messages.h"
#include "storage/disk.h"

namespace pluck {

/// What a storage node does about others that would count as a second copy, but are on its own disk.
///
/// Writers know only hosts and nodes. So of the nodes on one disk only the first takes blobs, and repair
/// finds other partners for the copies that they share. If there is no other disk, nothing is saved.
struct SharedDisk {
  std::vector<StorageId> false_partners;
  bool stands_back = false;  ///< It takes no blobs.
  std::optional<std::string> alarm;

  static SharedDisk judge(const Config& config, const StorageOrders& orders, StorageId self,
                          std::span<const Disk::Neighbour> neighbours);
};

/// The disk that all these nodes of this host lie on, if they are several and there is one.
std::optional<std::string> only_disk_of(const Config& config, std::span<const Node* const> storage_nodes);

}  // namespace pluck

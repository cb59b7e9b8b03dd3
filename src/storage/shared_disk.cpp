#include "storage/shared_disk.h"

#include <fmt/ranges.h>

#include <map>

#include "blob/storage_view.h"
#include "core/mounts.h"
#include "storage/mount_guard.h"

namespace pluck {

SharedDisk SharedDisk::judge(const Config& config, const StorageOrders& orders, StorageId self,
                             std::span<const Disk::Neighbour> neighbours) {
  if (std::ranges::none_of(neighbours, &Disk::Neighbour::shares_disk)) {
    return {};
  }
  const std::vector<uint32_t> domains = failure_domains(config, orders);
  std::vector<StorageId> sharers;
  bool has_other_disk = false;
  for (const auto& [node, shares_disk] : neighbours) {
    if (orders.is_retired(node) || domains[node.value] == domains[self.value]) {
      continue;
    }
    if (shares_disk) {
      sharers.push_back(node);
    } else {
      has_other_disk = true;
    }
  }
  if (sharers.empty()) {
    return {};
  }
  const std::string alarm = fmt::format(
      "its folder is on the same disk as that of storage-{}, so {}; mount a disk for each of storage_dirs",
      fmt::join(sharers, ", storage-"),
      has_other_disk ? "they count as one copy" : "nothing can be saved twice");
  return {sharers, std::ranges::min(sharers) < self, alarm};
}

std::optional<std::string> only_disk_of(const Config& config, std::span<const Node* const> storage_nodes) {
  const MountTable mounts;
  std::map<std::string, size_t> users;
  for (const Node* node : storage_nodes) {
    if (const auto point = checked_mount_point(config, *node)) {
      for (const std::string& disk : mounts.disks_under(*point)) {
        ++users[disk];
      }
    }
  }
  for (const auto& [disk, count] : users) {
    if (count > 1 && count == storage_nodes.size()) {
      return disk;
    }
  }
  return std::nullopt;
}

}  // namespace pluck

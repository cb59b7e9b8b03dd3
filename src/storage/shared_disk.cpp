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

Result<> check_second_disk(const Config& config, std::span<const Node* const> storage_nodes) {
  const MountTable mounts;
  std::map<std::string, size_t> users;
  for (const Node* node : storage_nodes) {
    if (const auto point = checked_mount_point(config, *node);
        point && is_meant_to_have_own_disk(config, *node)) {
      for (const std::string& disk : mounts.disks_under(*point)) {
        ++users[disk];
      }
    }
  }
  for (const auto& [disk, count] : users) {
    if (count > 1 && count == storage_nodes.size()) {
      return failure(
          "all of storage_dirs lie on the disk {}, so nothing could be saved twice; mount a disk for each. "
          "To try Pluck on one disk, list the same folder for every node, and move the nodes' folders into "
          "it.",
          disk);
    }
  }
  return {};
}

}  // namespace pluck

#include "storage/shared_disk.h"

#include <fmt/ranges.h>

#include "blob/storage_view.h"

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
      has_other_disk ? "they count as one copy" : "both copies of everything are on one disk");
  if (!has_other_disk) {
    return {.alarm = alarm};
  }
  return {sharers, std::ranges::min(sharers) < self, alarm};
}

}  // namespace pluck

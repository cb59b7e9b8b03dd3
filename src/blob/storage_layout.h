// Which storage nodes get which copies while all is well. It follows from the configuration alone, so every
// node works out the same. It only steers: any two nodes on different hosts may hold a blob.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "blob/storage_racks.h"
#include "core/config.h"

namespace pluck {

/// What a storage node does for the log, in the order in which pages try them.
enum class LogDuty : uint8_t {
  /// It is on a control host, which has a trigger node and no readout node. Pages commit here, out of the way
  /// of the packs.
  control,
  /// It is on one of a few other hosts, which take the third copies, and the pages that control hosts cannot.
  /// They are few so that repair has few pairs of nodes to compare.
  backup,
  none
};

/// For each storage node. There are control nodes only if two hosts have them and two other hosts are left
/// for packs.
std::vector<LogDuty> log_duties(const Config& config);

/// The first wanted node for a page's third copy: a backup node if possible, and a control node only if no
/// other will do. `start` decides among equals.
template <class Wanted>
std::optional<StorageId> find_third(std::span<const LogDuty> duties, uint64_t start, Wanted wanted) {
  for (const LogDuty duty : {LogDuty::backup, LogDuty::none, LogDuty::control}) {
    std::vector<StorageId> nodes;
    for (StorageId node; node.value < duties.size(); ++node) {
      if (duties[node.value] == duty) {
        nodes.push_back(node);
      }
    }
    for (size_t step = 0; step < nodes.size(); ++step) {
      if (const StorageId node = nodes[(start % nodes.size() + step) % nodes.size()]; wanted(node)) {
        return node;
      }
    }
  }
  return std::nullopt;
}

/// Likewise, but in a rack other than those of `holders`, if any wanted node is.
template <class Wanted>
std::optional<StorageId> find_third(std::span<const LogDuty> duties, const StorageRacks& racks,
                                    std::array<StorageId, 2> holders, uint64_t start, Wanted wanted) {
  const auto is_elsewhere = [&](StorageId node) { return racks.is_new(node, holders) && wanted(node); };
  const std::optional<StorageId> third = find_third(duties, start, is_elsewhere);
  return third || !racks.matter() ? third : find_third(duties, start, wanted);
}

/// The storage nodes of one host. On the only storage host, each node stands for a host of its own.
using StorageHost = std::vector<StorageId>;

/// Where one builder puts its packs.
struct PartnerOrder {
  /// The nodes for the first copy, if its own host has any and there are other storage hosts.
  StorageHost local;
  /// All storage hosts, in the order in which it takes them into use: its own, its partners, the others
  /// outside its group, those within, those of its own rack, and the control hosts. The hosts of its group
  /// (core/groups.h) are busy when its own is.
  std::vector<StorageHost> hosts;
  size_t wanted = 0;  ///< How many hosts it uses while all are well.
};

/// Every host is a partner of equally many builders. Where each host has a builder, partners are mutual. With
/// few or unequal racks both hold only roughly.
PartnerOrder partner_order(const Config& config, const Node& builder);

}  // namespace pluck

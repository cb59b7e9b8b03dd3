#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/config.h"

namespace pluck {

/// Which storage nodes may fail together although their hosts differ.
///
/// Two hosts make two copies (failure_domains), which is what repair settles for while no other rack can take
/// one. Nothing is saved that way (saving_domains).
class StorageRacks {
 public:
  explicit StorageRacks(const Config& config);

  /// Whether some rack has several storage hosts, and not all of them. Otherwise no two nodes share one.
  bool matter() const { return matter_; }
  /// The number of the rack's first node. A host without a `rack` is one by itself.
  uint32_t of(StorageId node) const { return racks_[node.value]; }
  bool share(StorageId a, StorageId b) const { return of(a) == of(b); }
  /// How many racks the nodes lie in.
  size_t count(std::span<const StorageId> nodes) const;
  /// Whether `node` is in none of the racks of `holders`.
  bool is_new(StorageId node, std::span<const StorageId> holders) const {
    return std::ranges::none_of(holders, [&](StorageId holder) { return share(node, holder); });
  }

 private:
  std::vector<uint32_t> racks_;
  bool matter_ = false;
};

}  // namespace pluck

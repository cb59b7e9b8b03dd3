// Where the third copy of a log page may lie. Writers and repair follow the same rule.
#pragma once

#include <optional>
#include <span>

#include "core/limit.h"
#include "format/storage_messages.h"

namespace pluck {

/// Half a millisecond at 1 Gbit/s. Larger pages spare the leader's port where they can.
inline constexpr Limit most_early_bytes{"bytes of a page whose third copy leaves at once", 64U << 10};

/// Whether `node` may join `first` and `second` in holding a page. It must be in a third failure domain,
/// unless the nodes in service have no third.
inline bool is_fit_third(std::span<const uint32_t> domains, const StorageOrders& orders, StorageId node,
                         StorageId first, StorageId second) {
  const auto is_apart = [&](StorageId other) {
    return domains[other.value] != domains[first.value] && domains[other.value] != domains[second.value];
  };
  if (node == first || node == second || orders.is_retired(node)) {
    return false;
  }
  if (is_apart(node)) {
    return true;
  }
  for (StorageId other; other.value < domains.size(); ++other) {
    if (is_apart(other) && !orders.is_retired(other)) {
      return false;
    }
  }
  return domains[first.value] != domains[second.value];
}

}  // namespace pluck

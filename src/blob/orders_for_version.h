#pragma once

#include "format/storage_messages.h"

namespace pluck {

/// A node of an earlier version would not see what the deletions wait for, so it hears of none meanwhile
/// (S9).
inline std::optional<StorageOrders> orders_for_version(std::optional<StorageOrders> orders,
                                                       FormatVersion version) {
  if (orders && orders->deletions_need && version < decltype(orders->version_5)::added_in) {
    orders->released = {};
    orders->freed = {};
    orders->first_page = {};
  }
  return orders;
}

}  // namespace pluck

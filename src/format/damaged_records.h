#pragma once

#include <optional>

#include "core/range.h"

namespace pluck {

/// The triggers whose records had a lost pack before they were called `saved`. A record's gaps do not show
/// that, since it is in the log by then. Every later page repeats this, so its size has a limit.
struct DamagedRecords {
  static constexpr size_t most_exact_ranges = 64;
  static constexpr size_t most_rough_ranges = 8;

  RangeSet<TriggerId> exact;
  RangeSet<TriggerId> rough;  ///< Those that came once `exact` was full, and perhaps others between them.

  void add(TriggerId id) {
    (exact.ranges.size() < most_exact_ranges ? exact : rough).add({id, id + 1});
    rough.coarsen(most_rough_ranges);
  }

  /// Nothing if that cannot be told.
  std::optional<bool> has(TriggerId id) const {
    if (exact.contains(id)) {
      return true;
    }
    return rough.contains(id) ? std::nullopt : std::optional(false);
  }
  bool may_have(TriggerId id) const { return has(id).value_or(true); }
};

}  // namespace pluck

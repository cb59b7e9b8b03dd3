#pragma once

#include <algorithm>

#include "core/units.h"

namespace pluck {

/// Times the pages so that each reaches its two disks just as etcd is free to commit it.
///
/// A page that is stored sooner only waits for the swap before its own, and the entries that have come
/// meanwhile miss a whole swap. It is advice about time alone, and no rule rests on it.
class CommitPace {
 public:
  void note_store(Duration time) { note(store_, time); }
  void note_swap(Duration time) { note(swap_, time); }

  /// When to begin a page whose swap must follow this many others, the first of which begins at `first_swap`.
  Instant page_due(Instant first_swap, int swaps) const { return first_swap + swaps * swap_ - store_; }

 private:
  /// A longer time is a stall, which says nothing of the next.
  static constexpr Duration longest = 25ms;

  static void note(Duration& typical, Duration time) { typical += (std::min(time, longest) - typical) / 16; }

  Duration store_{};
  Duration swap_{};
};

}  // namespace pluck

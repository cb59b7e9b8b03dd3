#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "core/units.h"

namespace pluck {

/// The decisions that a lost leader had judged already, and that wait: for their windows, or for a host. Its
/// successor has to be asked for them again, but seconds of them at once would keep all new ones waiting.
///
/// So they go at a pace, a little faster than they came. Those whose windows end nearest to the present go
/// first, since their answers are due soonest. The present is taken from the decisions, and not from a clock.
class PacedRetries {
 public:
  struct Entry {
    Duration distance{};  ///< Of its window's end from the present.
    uint64_t ticket = 0;
  };

  /// Whether so many are worth a pace.
  static bool is_worthwhile(size_t decisions);

  PacedRetries() = default;
  PacedRetries(std::vector<Entry> entries, Instant now);

  bool empty() const { return taken_ == entries_.size(); }
  /// Appends those that are due by then.
  void take_due(Instant now, std::deque<uint64_t>& tickets);

 private:
  std::vector<Entry> entries_;
  size_t taken_ = 0;
  Instant began_;
  Duration length_{};
};

}  // namespace pluck

// Simulated links must keep time on machines where a core can be away for long, or memory turns slow for a
// second. See journal/whom-to-pull-from.md.
#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "core/range.h"
#include "core/units.h"

namespace pluck {

/// Shares of a job that recurs, for several threads. Each does its own shares, and any other that is overdue.
/// No two threads ever work on one share at once, and none waits for another.
class ShareTeam {
 public:
  using Work = std::function<void(size_t share)>;
  using Clock = std::function<Instant()>;

  /// A share is overdue once `patience` has passed since work on it last began.
  ShareTeam(size_t shares, Duration patience, Work work, Clock clock);

  /// One round of one thread. `own` may be empty, and the search for overdue shares begins at its end.
  void take_turn(Range<size_t> own);

 private:
  struct Share {
    std::atomic<bool> is_taken = false;
    std::atomic<Instant> begun_at;
  };

  void work_on(size_t index);

  Duration patience_;
  Work work_;
  Clock clock_;
  std::deque<Share> shares_;
};

}  // namespace pluck

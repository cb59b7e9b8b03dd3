#pragma once

#include <algorithm>

#include "core/units.h"

namespace pluck {

/// Adds up the waits that clients would feel, and forgets them slowly. One wait never makes much of a sum,
/// however long it is: it says nothing about the next second.
class HoldUps {
 public:
  /// About as long as a trigger takes.
  static constexpr Duration shortest = 50ms;
  static constexpr Duration most_for_one = 250ms;
  /// With this sum they are no accident.
  static constexpr Duration many = 3 * most_for_one;

  /// Whether the one sum is clearly less than the other.
  static bool are_few(Duration sum, Duration other) { return sum <= other / 4; }

  void note(Duration wait, Instant now) {
    if (wait >= shortest) {
      sum_ = std::min(at(now) + std::min(wait, most_for_one), 2 * many);
      noted_at_ = now;
    }
  }

  Duration at(Instant now) const { return std::max(0ns, sum_ - (now - noted_at_) / forgetting); }
  bool has_one_since(Instant then) const { return sum_ > 0ns && noted_at_ >= then; }

 private:
  /// Waits that take less than this part of the time do not add up.
  static constexpr int forgetting = 20;

  Duration sum_{};
  Instant noted_at_;
};

}  // namespace pluck

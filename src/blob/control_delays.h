#pragma once

#include <algorithm>
#include <map>

#include "core/units.h"

namespace pluck {

/// Tells which control nodes have lately been so slow to store pages that the other nodes would do better.
///
/// Pages wait among the packs there, so a control node may be late and still be the best choice. It is
/// therefore compared with what pages have really taken on the others. Each figure lapses after a while, and
/// is then taken for zero, so that one page finds out anew.
class ControlDelays {
 public:
  void note_control(StorageId node, Duration delay, Instant now) { control_[node].note(delay, now); }
  void note_other(Duration delay, Instant now) { others_.note(delay, now); }

  Duration of_others(Instant now) const { return others_.at(now); }
  bool lags(StorageId node, Instant now) const {
    const auto found = control_.find(node);
    return found != control_.end() && found->second.at(now) > 2 * others_.at(now) + margin;
  }

 private:
  static constexpr Duration margin = 15ms;
  /// A figure holds for this many times its length, so finding out anew takes a small part of the time.
  static constexpr int lifetimes = 100;
  static constexpr Duration longest_lifetime = 15s;

  struct Recent {
    Duration delay{};
    Instant until;

    Duration at(Instant now) const { return now < until ? delay : 0ns; }
    void note(Duration latest, Instant now) {
      delay = now < until ? delay + (latest - delay) / 4 : latest;
      until = now + std::min(lifetimes * delay, longest_lifetime);
    }
  };

  std::map<StorageId, Recent> control_;
  Recent others_;
};

}  // namespace pluck

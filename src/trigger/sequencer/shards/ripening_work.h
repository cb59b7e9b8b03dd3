#pragma once

#include <absl/container/btree_map.h>

#include "trigger/model/rows.h"

namespace pluck {

/// The planning that early triggers will need, by the time at which their windows end.
///
/// Triggers that share all their samples are no work for the builders, so no other measure of the backlog
/// sees them. Sent ahead over many seconds, they can all fall due at once.
class RipeningWork {
 public:
  void add(Instant due, const Rows& rows);
  void remove(Instant due, const Rows& rows);

  /// Whether a trigger that falls due then would be planned within `limit`, and so would those that it
  /// delays.
  bool has_room_at(Instant due, Instant now, Duration limit) const;

 private:
  absl::btree_map<Instant, Duration> by_period_;  ///< By the period's beginning.
  Duration total_{};
};

}  // namespace pluck

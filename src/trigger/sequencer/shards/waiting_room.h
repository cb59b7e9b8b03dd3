#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "trigger/model/budget.h"
#include "trigger/model/rows.h"
#include "trigger/readouts/module_watch.h"
#include "trigger/sequencer/shards/ripening_work.h"

namespace pluck {

/// Holds back each trigger until its window has ended by its modules' clocks. Its claims keep its samples
/// meanwhile.
///
/// Clocks say how long a wait should be, but the steady clock measures it. Whatever the others do, a trigger
/// goes once its links have had their longest lag. Rows of a batch go together if they are due in the same
/// millisecond.
class WaitingRoom {
 public:
  /// One moment by both clocks.
  struct Now {
    Instant steady;
    DetectorTime detector;
  };

  WaitingRoom(const Config& config, const ModuleWatch& modules, std::function<void(const Rows&)> on_ready);

  /// What TriggerRow::ripe_at is for a trigger that arrives now.
  Instant ripe_at(const TriggerRow& trigger, Now now) const;
  /// Calls `on_ready` for each of them, now or later.
  void enter(const Rows& rows, Now now);
  /// Whether a trigger whose window ends then would be planned within the configured wait (A1).
  bool has_room_for(DetectorTime end, std::span<const ModuleId> modules, Now now) const;
  /// Lets ripe triggers go while the budget lasts. Returns when it is next due.
  Instant step(Now now, Budget& budget);

 private:
  /// By when they are due, and the number of the first.
  using Queue = absl::btree_map<std::pair<Instant, TriggerId>, Rows>;

  Instant deadline(const TriggerRow& trigger) const { return trigger.ripe_at + patience_; }
  Duration time_until_end(const TriggerRow& trigger, Now now) const;

  Geometry detector_;
  Duration patience_;
  Duration max_wait_;
  const ModuleWatch& modules_;
  std::function<void(const Rows&)> on_ready_;
  Queue early_;
  /// Early triggers whose waits were reckoned before a clock jumped.
  Queue misjudged_;
  RipeningWork work_;  ///< Of both queues.
  uint64_t clock_changes_ = 0;
};

}  // namespace pluck

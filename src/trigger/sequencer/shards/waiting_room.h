#pragma once

#include <functional>
#include <map>

#include "trigger/model/budget.h"
#include "trigger/model/trigger.h"
#include "trigger/readouts/module_watch.h"
#include "trigger/sequencer/shards/ripening_work.h"

namespace pluck {

/// Holds back each trigger until its window has ended by its modules' clocks. Its claims keep its samples
/// meanwhile.
///
/// Clocks say how long a wait should be, but the steady clock measures it. Whatever the others do, a trigger
/// goes once its links have had their longest lag.
class WaitingRoom {
 public:
  /// One moment by both clocks.
  struct Now {
    Instant steady;
    DetectorTime detector;
  };

  WaitingRoom(const Config& config, const ModuleWatch& modules, std::function<void(Trigger&)> on_ready);

  /// What Trigger::ripe_at is for a trigger that arrives now.
  Instant ripe_at(const Trigger& trigger, Now now) const;
  /// Calls `on_ready` now or later.
  void enter(Trigger& trigger, Now now);
  /// Whether a trigger whose window ends then would be planned within the configured wait (A1).
  bool has_room_for(DetectorTime end, const ModuleList& modules, Now now) const;
  /// Lets ripe triggers go while the budget lasts. Returns when it is next due.
  Instant step(Now now, Budget& budget);

 private:
  using Queue = std::map<std::pair<Instant, TriggerId>, Trigger*>;

  Instant deadline(const Trigger& trigger) const { return trigger.ripe_at + patience_; }
  Duration time_until_end(const Trigger& trigger, Now now) const;

  Geometry detector_;
  Duration patience_;
  Duration max_wait_;
  const ModuleWatch& modules_;
  std::function<void(Trigger&)> on_ready_;
  Queue early_;
  /// Early triggers whose waits were reckoned before a clock jumped.
  Queue misjudged_;
  RipeningWork work_;  ///< Of both queues.
  uint64_t clock_changes_ = 0;
};

}  // namespace pluck

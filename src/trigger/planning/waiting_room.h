#pragma once

#include <functional>
#include <map>

#include "trigger/peers/module_watch.h"
#include "trigger/trigger.h"

namespace pluck {

/// Holds back each trigger until its window has ended and all of its modules can answer for it. Such triggers
/// are in no job, so they delay no others. Their claims keep their samples meanwhile.
///
/// Clocks say how long a wait should be, but the steady clock measures it. Whatever the others do, a trigger
/// is overdue once its links have had their longest lag, and then waits only for nodes that are silent.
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
  /// Returns when it is next due, unless a module catches up sooner.
  Instant step(Now now);

  /// Spans the samples of the triggers that have lately been overdue. No fetch should wait for them.
  SampleRange overdue() const { return overdue_; }

 private:
  template <class Key>
  using Queue = std::map<std::pair<Key, TriggerId>, Trigger*>;
  struct Lagging {
    ModuleId module;
    Trigger* trigger = nullptr;
  };

  Instant deadline(const Trigger& trigger) const { return trigger.ripe_at + patience_; }
  Duration time_until_end(const Trigger& trigger, Now now) const;
  void note_overdue(const Trigger& trigger, Instant now);

  Geometry detector_;
  Duration patience_;
  const ModuleWatch& modules_;
  std::function<void(Trigger&)> on_ready_;
  Queue<Instant> early_;
  /// Early triggers whose waits were reckoned before a clock jumped.
  Queue<Instant> misjudged_;
  uint64_t clock_changes_ = 0;
  /// By the sample that the module has to reach.
  std::map<ModuleId, Queue<SampleIndex>> lagging_;
  /// Those of `lagging_` that are not overdue yet.
  std::map<std::pair<Instant, TriggerId>, Lagging> deadlines_;
  SampleRange overdue_;
  Instant overdue_until_;
};

}  // namespace pluck

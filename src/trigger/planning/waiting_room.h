#pragma once

#include <functional>
#include <map>
#include <vector>

#include "trigger/peers/readout_watch.h"
#include "trigger/trigger.h"

namespace pluck {

/// Holds back each trigger until its window has ended and all of its modules can answer for it. Such triggers
/// are in no job, so they delay no others. Their claims keep their samples meanwhile.
class WaitingRoom {
 public:
  WaitingRoom(const Geometry& detector, const ReadoutWatch& readouts, std::function<void(Trigger&)> on_ready);

  /// Calls `on_ready` now or later.
  void enter(Trigger& trigger, DetectorTime now);
  /// Returns how long it is until the next window ends.
  Duration step(DetectorTime now);

 private:
  using Queue = std::multimap<SampleIndex, Trigger*>;  ///< By the end of the window.

  /// When the trigger's last sample is taken.
  DetectorTime due(const Trigger& trigger) const { return detector_.time_of(trigger.samples.end - 1); }

  Geometry detector_;
  const ReadoutWatch& readouts_;
  std::function<void(Trigger&)> on_ready_;
  Queue early_;
  std::map<ModuleId, Queue> lagging_;
};

}  // namespace pluck

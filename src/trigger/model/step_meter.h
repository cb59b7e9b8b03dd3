#pragma once

#include <functional>

#include "core/units.h"

namespace pluck {

/// How much longer than usual a standby lets a leader be silent, and until when.
struct Forbearance {
  Duration length{};
  Instant until;

  Duration at(Instant now) const { return now < until ? length : 0ns; }
};

/// Keeps one slow step from turning into endless takeovers.
///
/// Whoever deposes a leader in a slow step inherits the input that made it slow. So a node that was deposed
/// after such a step gives later leaders the time for it, and once all nodes have had their turn, one is left
/// to finish. A step counts as slow only if the thread was working. After a freeze, or a deposal for any
/// other reason, a node takes over as quickly as ever.
class StepMeter {
 public:
  /// How long the calling thread has run.
  using ProcessorTime = std::function<Duration()>;

  StepMeter(ProcessorTime processor_time, Instant now);

  /// Call it once in each round of the event loop.
  void on_round(Instant now);
  /// For a node that has just learnt of its deposal.
  Forbearance forbearance(Instant now) const;

 private:
  ProcessorTime processor_time_;
  Instant read_at_;
  Duration reading_;
  /// The longest of the latest slow steps, and when the last of them ended.
  Duration longest_{};
  Instant slow_at_;
};

}  // namespace pluck

#pragma once

#include <vector>

#include "core/hold_ups.h"
#include "format/handover_messages.h"
#include "trigger/model/thread_meter.h"

namespace pluck {

/// How well a trigger node's machine lets it run, by the worst of the threads that every trigger needs.
///
/// A standby has little to do, and so loses little time on the poorest machine. To be compared with a leader
/// it gives an *audition*. For one span it takes all the processor time that it can get. For another it keeps
/// sleeping and waking as a leader does, since a crowded machine may leave a thread its core only until it
/// sleeps.
class OwnPace {
 public:
  static constexpr Duration span = 400ms;
  static constexpr Duration audition_length = 2 * span;
  /// A thread that loses this part of the time is starved.
  static constexpr double starving_loss = 1.0 / 3;

  explicit OwnPace(Instant now) : span_began_(now) {}

  void watch(ThreadMeter& meter) { threads_.push_back({&meter}); }
  /// Does nothing for the audition that it has begun last.
  void begin_audition(uint64_t id, Instant now);
  Instant step(Instant now);

  const HoldUps& halts() const { return halts_; }
  /// The part of the last span that was lost.
  double loss() const { return loss_; }
  /// The lesser of that and the one before.
  double lasting_loss() const { return std::min(loss_, loss_before_); }
  /// That all threads have used in the last span.
  double cores() const { return cores_; }
  /// The last one that has ended.
  const Audition& audition() const { return audition_; }

 private:
  struct Thread {
    ThreadMeter* meter = nullptr;
    Duration lost{};  ///< In this span.
  };
  struct Effort {
    uint64_t id = 0;
    Instant since;
    Duration lost{};
    std::optional<double> cores;  ///< Once its first half is over.
  };

  void end_span(Instant now);
  Instant go_on_with_audition(Instant now, Duration lost);

  std::vector<Thread> threads_;
  HoldUps halts_;
  Instant span_began_;
  Duration work_{};  ///< In this span.
  double cores_ = 0;
  double loss_ = 0;
  double loss_before_ = 0;
  Effort effort_;
  Audition audition_;
};

}  // namespace pluck

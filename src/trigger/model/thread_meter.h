#pragma once

#include <algorithm>
#include <functional>
#include <mutex>

#include "net/world.h"

namespace pluck {

/// Measures the time that a thread has wanted to run and has not: it waited for a core, was throttled or
/// frozen, or its whole machine was. Work never counts, however much there is, so an overload is no loss.
///
/// A thread wants to run from the first event of a round to the end of its step, and whenever a step is
/// overdue. What it did not get as processor time of that is lost.
class ThreadMeter {
 public:
  /// How long the calling thread has run.
  using ProcessorTime = std::function<Duration()>;
  struct Loss {
    Duration total{};
    Duration longest_halt{};  ///< In which it has done next to nothing.
    Duration work{};
  };

  /// All calls but take() come from the thread itself.
  explicit ThreadMeter(ProcessorTime processor_time) : processor_time_(std::move(processor_time)) {}

  /// Call it before each event and each step. It reads the clock once in a round.
  void on_wake(const World& world) {
    if (!is_awake_) {
      on_wake(world.now());
    }
  }
  void on_wake(Instant now);
  /// Call it after each step, with what that has returned.
  void on_sleep(Instant now, Instant due);

  /// Since the last call.
  Loss take();

 private:
  void count_until(Instant now);

  ProcessorTime processor_time_;
  bool is_awake_ = false;
  Instant wants_since_ = never;
  Instant read_at_ = Instant::min();
  Duration reading_{};
  Duration wanted_{};  ///< Since that reading.
  std::mutex mutex_;
  Loss loss_;  ///< Guarded by the mutex.
};

}  // namespace pluck

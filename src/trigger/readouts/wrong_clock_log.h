#pragma once

#include <span>
#include <vector>

#include "trigger/commit/log_writer.h"

namespace pluck {

/// Notes in the run's log which links lose samples to a wrong clock, so that `pluck explain` can give the
/// cause of their gaps at any later time.
class WrongClockLog {
 public:
  explicit WrongClockLog(LogWriter& log) : log_(log) {}

  void update(std::span<const WrongClock> clocks, Instant now, DetectorTime detector_now);

 private:
  LogWriter& log_;
  std::optional<RunNumber> run_;
  std::optional<std::vector<WrongClock>> logged_;  ///< Not known for a run that an earlier leader began.
  Instant next_entry_;
};

}  // namespace pluck

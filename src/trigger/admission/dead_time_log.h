#pragma once

#include <map>
#include <string>
#include <vector>

#include "trigger/admission/run_clock.h"
#include "trigger/commit/log_writer.h"

namespace pluck {

/// Writes the open run's dead time into the log. A spell is logged when it begins and when it ends, so a long
/// one takes no more room than a short one, and one whose leader dies lasts until the next leader's first
/// word.
class DeadTimeLog {
 public:
  /// Each with the moment from which it has held, as far as that is known.
  using Inhibits = std::map<Inhibit, Instant>;

  DeadTimeLog(LogWriter& log, const RunClock& clock, const Config& config);

  /// A new leader's first word: nobody has led since then.
  void take_over(DetectorTime leaderless_since);
  /// These, and no others, hold now. Call it every few milliseconds.
  void update(const Inhibits& inhibits, Instant now);

 private:
  void restate(DetectorTime at);

  LogWriter& log_;
  const RunClock& clock_;
  std::vector<std::string> shared_types_;
  RunNumber run_;
  std::map<Inhibit, DetectorTime> spells_;  ///< With their beginnings.
};

}  // namespace pluck

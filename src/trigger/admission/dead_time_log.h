#pragma once

#include <map>
#include <string>
#include <vector>

#include "trigger/admission/run_clock.h"
#include "trigger/commit/log_writer.h"

namespace pluck {

/// Writes runs' dead time into the log. A spell is logged when it begins and when it ends, so a long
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
  /// A link of the module has left out these samples, by the run clock.
  void note_skip(ModuleId module, TimeRange during) { skips_[module].unlogged.add(during); }
  /// Logs the skips that are being gathered. Call it before a run ends, so that its figures are final.
  void flush_skips(Instant now);

 private:
  struct Skips {
    RangeSet<DetectorTime> unlogged;
    Instant quiet_until;
  };

  void restate(DetectorTime at);
  void follow_run(DetectorTime time);
  void update_spells(const Inhibits& inhibits, DetectorTime time);
  void log_skips(Instant now);
  void log_in_ended_run(const DeadTime& dead);

  LogWriter& log_;
  const RunClock& clock_;
  std::vector<std::string> shared_types_;
  std::optional<RunNumber> open_run_;
  /// A silent link or node is known for what it is only after a while, when its run may be over.
  RunNumber ended_run_;
  DetectorTime ended_at_ = DetectorTime::min();
  std::map<ModuleId, Skips> skips_;
  std::map<Inhibit, DetectorTime> spells_;  ///< With their beginnings.
};

}  // namespace pluck

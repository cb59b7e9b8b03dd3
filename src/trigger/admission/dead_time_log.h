#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "trigger/commit/log_writer.h"

namespace pluck {

/// Writes the stretches in which triggers would be refused as busy into the log. A long one is written piece
/// by piece, so little of it is lost with a leader.
class DeadTimeLog {
 public:
  /// Who is turned away, and why, as in DeadTime.
  struct Inhibit {
    DeadCause cause = DeadCause::backlog;
    std::optional<ModuleId> module;
    std::optional<std::string> type;
    friend auto operator<=>(const Inhibit&, const Inhibit&) = default;
  };

  explicit DeadTimeLog(LogWriter& log) : log_(log) {}

  /// These, and no others, hold from now on.
  void update(std::vector<Inhibit> inhibits, DetectorTime now);

 private:
  struct Spell {
    DetectorTime began;
    DetectorTime logged_until;
  };

  LogWriter& log_;
  RunNumber run_;
  std::map<Inhibit, Spell> spells_;
};

}  // namespace pluck

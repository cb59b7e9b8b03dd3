#pragma once

#include <map>

#include "core/units.h"
#include "monitor/alarm.h"

namespace pluck {

inline constexpr std::string_view recovering_kind = "recovering";
/// Aftermath::symptoms() in the monitor node's report, as a number.
inline constexpr std::string_view aftermath_metric = "explained_symptoms";

/// What the faults of the last seconds explained, and has gone on since.
///
/// Effects outlast their cause: a backlog takes time to clear, and trends look back for 10 s. By themselves
/// they would be taken for a new fault, such as too high a rate. An effect that has stopped and comes again
/// is one, though trends that look back cannot show the pause.
class Aftermath {
 public:
  static constexpr Duration length = 15s;
  /// An effect has stopped once so many polls in a row have not shown it.
  static constexpr int calm_polls = 3;

  /// Takes the alarms that a poll would have if no trend looked further back than the poll before it.
  void follow(Instant now, std::span<const Alarm> fresh);
  /// Takes that poll's real alarms.
  void add(Instant now, std::span<const Alarm> alarms);

  /// With Symptom::silence if a node was silent.
  Symptoms symptoms() const;

 private:
  struct Excuse {
    Instant ends_at;
    int calm = 0;
  };

  std::map<size_t, Excuse> excuses_;  ///< By Symptom.
};

}  // namespace pluck

#pragma once

#include <deque>

#include "core/units.h"
#include "monitor/alarm.h"

namespace pluck {

inline constexpr std::string_view recovering_kind = "recovering";
/// Aftermath::symptoms() in the monitor node's report, as a number.
inline constexpr std::string_view aftermath_metric = "explained_symptoms";

/// What the faults of the last seconds explained.
///
/// Effects outlast their cause: a backlog takes time to clear, and trends look back for 10 s. By themselves
/// they would be taken for a new fault, such as too high a rate.
class Aftermath {
 public:
  static constexpr Duration length = 15s;

  void add(Instant now, std::span<const Alarm> alarms) {
    std::erase_if(polls_, [now](const auto& poll) { return poll.first < now - length; });
    Symptoms& all = polls_.emplace_back(now, Symptoms()).second;
    for (const Alarm& cause : alarms) {
      if (cause.kind->name == recovering_kind) {
        continue;
      }
      for (const Alarm* alarm : with_related({&cause, 1})) {
        // No alarm may come to excuse itself.
        all |= (alarm->explained & ~cause.symptoms) | (alarm->symptoms & set_of({Symptom::silence}));
      }
    }
  }

  /// With Symptom::silence if a node was silent.
  Symptoms symptoms() const {
    Symptoms all;
    for (const auto& [at, some] : polls_) {
      all |= some;
    }
    return all;
  }

 private:
  std::deque<std::pair<Instant, Symptoms>> polls_;
};

}  // namespace pluck

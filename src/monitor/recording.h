// Whether data is being taken. A cluster can be free of faults and still record nothing, so the page and
// `pluck status` say this beside the alarms.
#pragma once

#include "client/status.h"

namespace pluck {

/// Whether no node that answers has run for longer than a start of the cluster may take.
bool was_just_started(const ClusterStatus& status, const Config& config);
/// Whether the cluster was just started, is not at work yet, and has no run that suffers from it.
bool is_starting(const ClusterStatus& status, const Config& config);

bool are_all_excluded(const LogState& state, const Config& config);

struct RecentRefusals {
  struct Part {
    RefusalReason reason = RefusalReason::invalid;
    double count = 0;
    std::string detail;  ///< Of the latest.
  };

  /// Of the monitor node's `recent_span`.
  RecentRefusals(const ClusterStatus& status, const Config& config);

  /// Without those that came while no run was running.
  RecentRefusals while_running() const;
  double count() const;
  /// Of all decisions.
  double share() const { return parts.empty() ? 0 : count() / (count() + accepted); }
  bool matter() const;
  /// Such as "75% of the decisions of the last 10 s were refused: 20 too_late, 10 busy".
  std::string in_words() const;

  std::vector<Part> parts;  ///< The largest first.
  double accepted = 0;
};

struct Recording {
  enum class State : uint8_t { recording, partly, nothing, paused, stopped, starting, unknown };

  State state = State::unknown;
  std::string text;
};
std::string_view name_of(Recording::State state);

Recording find_recording(const ClusterStatus& status, const Config& config);

/// Nothing, unless the rate of decisions has fallen far.
std::optional<std::string> describe_fall(const ClusterStatus& status, const Config& config);

}  // namespace pluck

// The logbook is what `pluck history` shows: alarms, changes of leader and operators' commands.
//
// It is for people, and nothing that the cluster does depends on it. So it is not in the run log, which
// cannot be written just when there is most to tell. The monitor node and each trigger node keep a copy, and
// the copies are merged.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/message.h"

namespace pluck {

struct LogbookEntry {
  uint64_t id = 0;        ///< Random.
  uint64_t revision = 0;  ///< Rises with each change.
  std::string kind;
  std::string severity;  ///< Empty unless it is an alarm.
  std::string text;
  DetectorTime raised;
  std::optional<DetectorTime> cleared;  ///< Nothing while it lasts. For what takes no time it is `raised`.
  uint64_t times = 1;                   ///< How often an alarm was raised between the two.

  Since<5> version_5;
  Duration calm{};  ///< For how long between the two it did not stand.

  std::optional<Duration> lasted() const {
    return cleared ? std::optional(*cleared - raised - calm) : std::nullopt;
  }

  friend auto operator<=>(const LogbookEntry&, const LogbookEntry&) = default;
};

/// Gives some entries to a node that keeps a copy, and asks for some of its own.
struct TradeEntries {
  static constexpr MessageKind kind = 195;
  std::vector<LogbookEntry> entries;
  uint64_t after = 0;  ///< The `through` of the last answer on this connection.
};

struct ChangedEntries {
  static constexpr MessageKind kind = 196;
  std::vector<LogbookEntry> entries;
  uint64_t through = 0;  ///< They cover the copy's changes up to this one.
  bool has_more = false;
};

}  // namespace pluck

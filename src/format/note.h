// Every host is a witness of how far the log has gone (T12).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/message.h"
#include "format/page.h"

namespace pluck {

/// The latest committed state that a host has heard of. It may lag behind the log, but is never ahead of it.
struct HostNote {
  Lineage lineage;
  LogPlace committed;
  RunNumber run;  ///< This and the rest are as in LogState.
  RunPhase phase = RunPhase::stopped;
  uint64_t commands = 0;
  RangeSet<LinkId> excluded;
  std::vector<StorageId> retired;
  std::vector<StorageId> drained;

  LogPosition position() const { return lineage.position(committed); }

  friend bool operator==(const HostNote&, const HostNote&) = default;
};

inline HostNote note_of(const LogState& state, LogPlace committed) {
  return {state.lineage,        committed,      state.run,     state.phase,
          state.commands.count, state.excluded, state.retired, state.drained};
}

/// From a trigger node, to any node of a host. Answered with Noted.
struct AskNote {
  static constexpr MessageKind kind = 120;
  std::optional<HostNote> offer;  ///< From a leader whose log is open.
};

struct Noted {
  static constexpr MessageKind kind = 121;
  bool has_taken = false;  ///< The offer is synced, and the next two are empty.
  std::optional<HostNote> note;
  std::optional<std::string> unreadable;  ///< Why the file cannot be read, with its name.

  Since<5> version_5;
  LogPlace taken;  ///< That of the offer, if it is synced.
};

}  // namespace pluck

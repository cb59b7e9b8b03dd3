// A hole is a stretch of the log of which no storage node has a copy. It costs only what its pages held.
#pragma once

#include <functional>
#include <string>

#include "core/result.h"
#include "format/page.h"

namespace pluck {

struct Hole {
  /// What the catalog says that the pages may have held.
  PageContents contents;
  /// Set if the pages are not known to be lost, and only cannot be read for now.
  std::optional<Error> unreachable;
};
using OnHole = std::function<void(const Hole&)>;

/// What a run would log if it started now. It stands in for settings that are lost.
RunSettings settings_of(const Config& config);

/// Whether the links deliver the same under both.
bool have_the_same_samples(const RunSettings& one, const RunSettings& other);

/// The event as a RunRestated, if it is one or a RunStarted.
std::optional<RunEvent> as_restatement(const RunEvent& event, PageNumber page);

/// Whether a run takes no more triggers and saves no more records, but for those of its open dumps.
bool has_stopped(const LogState& state, RunNumber run);

/// Whether no page after the one with this state will save a trigger, which the given page accepted. If the
/// log then has no record of it, the record was in a hole, or a leader gave it up since it may have been.
bool is_settled(const LogState& state, TriggerId trigger, PageNumber accepted_in);

}  // namespace pluck

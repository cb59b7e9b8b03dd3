// `pluck submit`: plays lines of decisions at their times, and prints what becomes of them.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/config.h"
#include "play/event_printer.h"
#include "play/pulse_source.h"

namespace pluck {

struct PlayProgress {
  uint64_t sent = 0;
  EventCounts events;
  bool has_leader = false;
  std::optional<Duration> next_due_in;
  Result<> output;  ///< Playing goes on without it, and fails at the end.
};

struct PlayOptions {
  std::string file;  ///< "-" for standard input.
  std::optional<DetectorTime> origin;
  /// How long after the start every line that has no final event ends in `unknown`.
  std::optional<Duration> timeout;
  /// Once this holds, the timeout has a few seconds left at most.
  std::function<bool()> is_interrupted = [] { return false; };
  /// Whether `accepted` counts as a line's final event.
  bool ends_when_accepted = false;
  /// Called a few times a second.
  std::function<void(const PlayProgress&)> on_progress;
};

/// Returns once each line has had its final event. Events go to standard output. If the nodes refuse this
/// client, it ends as at the timeout, and returns their reason.
Result<EventCounts> play(const Config& config, const PlayOptions& options);
/// The same with pulses in place of a file.
Result<EventCounts> play_pulses(const Config& config, const PlayOptions& options, const Pulses& pulses);
/// The same with one decision in detector time, which is sent at once.
Result<EventCounts> play_one(const Config& config, const PlayOptions& options, Decision decision);

}  // namespace pluck

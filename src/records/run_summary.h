#pragma once

#include <optional>
#include <string>

#include "format/page.h"

namespace pluck {

/// One line of `pluck runs`. What is not set has been lost with a part of the log or of an archive.
struct RunSummary {
  enum class Samples : uint8_t { stored, archived, released };

  RunNumber run;
  std::optional<RunPhase> phase;
  std::optional<DetectorTime> started_at;
  std::optional<DetectorTime> stopped_at;  ///< When it ceased to take triggers. Not set before that either.
  std::optional<uint64_t> saved;           ///< Of an archive by itself: in the volumes that it has.
  std::optional<uint64_t> incomplete;
  Samples samples = Samples::stored;
  bool is_cut_short = false;
  std::string origin;  ///< Only of an archive by itself: what tells it from other runs of its number.
  std::string lacks;   ///< In words, what is missing, if that has affected this summary.
  std::string comment;
  /// If it is known without reading the log: from the earliest of the records' windows to the latest.
  std::optional<TimeRange> windows;
  std::optional<Duration> clock_offset;  ///< As in RunInfo.
  uint64_t bytes = 0;                    ///< Of samples that were fetched, if the log still tells.
};

constexpr std::string_view name_of(RunSummary::Samples samples) {
  constexpr std::array<std::string_view, 3> names{"stored", "archived", "released"};
  return names.at(static_cast<size_t>(samples));
}

}  // namespace pluck

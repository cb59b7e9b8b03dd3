#include "log/hole.h"

namespace pluck {

RunSettings settings_of(const Config& config) {
  return {config.detector,
          config.selection,
          config.simulation.seed,
          config.simulation.tracks_hz,
          config.links.are_simulated(),
          {},
          config.simulation.waveform_checksum()};
}

std::optional<RunEvent> as_restatement(const RunEvent& event, PageNumber page) {
  if (const auto* start = std::get_if<RunStarted>(&event.what)) {
    return RunEvent{event.run, event.at, RunRestated{*start, page}};
  }
  return std::holds_alternative<RunRestated>(event.what) ? std::optional(event) : std::nullopt;
}

bool has_stopped(const LogState& state, RunNumber run) {
  return run == state.run ? state.phase == RunPhase::stopped
                          : run < state.run && !state.draining.contains(run);
}

}  // namespace pluck

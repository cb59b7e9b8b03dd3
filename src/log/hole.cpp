#include "log/hole.h"

#include "log/dumps.h"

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

bool have_the_same_samples(const RunSettings& one, const RunSettings& other) {
  const auto data_of = [](const RunSettings& run) {
    return std::tie(run.detector, run.simulation_seed, run.tracks_hz, run.simulated, run.waveform);
  };
  return data_of(one) == data_of(other);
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

bool is_settled(const LogState& state, TriggerId trigger, PageNumber accepted_in) {
  return (accepted_in < state.unsaved_from || has_stopped(state, run_of(trigger))) &&
         find_dump(state, trigger) == nullptr;
}

}  // namespace pluck

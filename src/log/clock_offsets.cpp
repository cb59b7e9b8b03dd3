#include "log/clock_offsets.h"

namespace pluck {

void note_clock_offset(LogState& state, Duration offset) {
  std::vector<RunsOffset>& all = state.clock_offsets;
  if (state.version < decltype(state.version_6)::added_in || clock_offset_of(state, state.run) == offset) {
    return;
  }
  if (all.size() >= max_clock_offsets) {
    all.erase(all.begin());
  }
  all.push_back({state.run, offset});
}

std::optional<Duration> clock_offset_of(const LogState& state, RunNumber run) {
  const std::vector<RunsOffset>& all = state.clock_offsets;
  if (all.empty()) {
    return std::nullopt;
  }
  return std::prev(std::ranges::upper_bound(all.begin() + 1, all.end(), run, {}, &RunsOffset::first_run))
      ->offset;
}

}  // namespace pluck

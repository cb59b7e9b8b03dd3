#include "log/unfinished.h"

#include "log/volumes.h"

namespace pluck {

Unfinished::Unfinished(const LogState& state)
    : has_run(state.phase != RunPhase::stopped || !state.draining.empty()),
      volumes(state.volumes.waiting),
      has_packs_to_free(state.volumes.freed != state.volumes.freeable) {
  uint64_t accounted_for = state.counts.saved;
  for (const OpenDump& dump : state.dumps.open) {
    ++(dump.written_at ? draining_dumps : unwritten_dumps);
    accounted_for += run_of(dump.accepted.trigger) == state.run ? 1 : 0;
  }
  has_triggers =
      !state.draining.empty() || (state.phase != RunPhase::stopped && state.counts.accepted > accounted_for);
  volumes.insert(volumes.end(), state.volumes.dumps.begin(), state.volumes.dumps.end());
  if (!state.volumes.folders.empty()) {
    uncut_runs = pluck::uncut_runs(state);
  }
}

}  // namespace pluck

#include "log/hole.h"

namespace pluck {

bool has_stopped(const LogState& state, RunNumber run) {
  return run == state.run ? state.phase == RunPhase::stopped
                          : run < state.run && !state.draining.contains(run);
}

}  // namespace pluck

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/units.h"

namespace pluck::sim {

struct Outcome {
  std::vector<std::string> findings;
  uint64_t digest = 0;  ///< Of every message and its time.
  Duration simulated{};
  uint64_t records = 0;
  uint64_t incomplete = 0;
  uint64_t epochs = 0;
};

/// Draws a configuration, traffic and faults from the seed, runs them, and checks everything.
Outcome run_random_trial(uint64_t seed, const std::function<void(std::string_view)>& tracer = nullptr);

}  // namespace pluck::sim

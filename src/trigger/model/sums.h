#pragma once

#include "core/geometry.h"
#include "trigger/model/hull.h"

namespace pluck {

/// What some decisions ask for together, if they share no sample. That bounds what any of them ask for.
struct Sums {
  int64_t rows = 0;
  int64_t windows = 0;  ///< Once for each module.
  int64_t lengths = 0;  ///< In samples of whole frames.
  int64_t samples = 0;  ///< The same, once for each module.
  uint64_t decision_bytes = 0;
  TimeRange times;          ///< The hull of the windows.
  Range<ModuleId> modules;  ///< Their hull.
  bool has_reserved_type = false;

  /// At most what they need of any one module.
  int64_t most_on_a_module(const Geometry& detector) const {
    return std::min(lengths, times.size() / detector.sample_period + 2 * frame_samples);
  }

  /// At most what they need of all modules, if they share what they can.
  int64_t most_shared_samples(const Geometry& detector) const {
    return std::min(samples,
                    std::min<int64_t>(modules.size(), detector.modules) * most_on_a_module(detector));
  }

  friend Sums operator+(const Sums& a, const Sums& b) {
    return {a.rows + b.rows,
            a.windows + b.windows,
            a.lengths + b.lengths,
            a.samples + b.samples,
            a.decision_bytes + b.decision_bytes,
            hull_of(a.times, b.times),
            hull_of(a.modules, b.modules),
            a.has_reserved_type || b.has_reserved_type};
  }
};

}  // namespace pluck

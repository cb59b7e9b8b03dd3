#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "core/units.h"

namespace pluck {

/// The triggers that may share samples: those of one volume, which is freed by itself, that were accepted
/// under the same exclusions. Each cohort stores a sample once, so admission sets room aside for each.
struct Cohort {
  RunNumber run;
  uint32_t exclusions = 0;  ///< How often this leader had changed them.
  uint32_t volume = 1;

  friend auto operator<=>(const Cohort&, const Cohort&) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Cohort& cohort) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), cohort.run.value, cohort.exclusions, cohort.volume);
  }
};

}  // namespace pluck

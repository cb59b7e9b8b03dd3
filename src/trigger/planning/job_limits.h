// How large and how frequent the leader's jobs are. A benchmark that stands in for the leader needs them too.
#pragma once

#include "core/units.h"

namespace pluck {

inline constexpr uint64_t job_bytes = 2U << 20;
inline constexpr Duration shortest_job_interval = 2ms;
/// In each lane.
inline constexpr size_t jobs_per_builder = 12;

}  // namespace pluck

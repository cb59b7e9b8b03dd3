// How large and how frequent the leader's jobs are. A benchmark that stands in for the leader needs them too.
#pragma once

#include "core/groups.h"
#include "format/builder_messages.h"

namespace pluck {

/// The samples of one part of a job, which becomes one pack.
inline constexpr uint64_t job_bytes = 2U << 20;
inline constexpr Duration shortest_job_interval = 2ms;
/// In each class.
inline constexpr size_t jobs_per_builder = 12;

/// The most bytes of one of the group's jobs. Each host that has a builder makes a part of it.
inline uint64_t most_job_bytes(const ReadoutGroup& group, uint64_t part_bytes = job_bytes) {
  const size_t parts = std::clamp<size_t>(group.builders.size(), 1, group.hosts.size());
  return std::min(max_job_bytes, parts * part_bytes);
}

}  // namespace pluck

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

/// Tells the large triggers, whose work is bulk. One on many modules is in the jobs of all groups, so it is
/// large as soon as it would be a good part of each.
class SizeLimit {
 public:
  SizeLimit(const Geometry& detector, const ReadoutGroups& groups) : detector_(detector) {
    for (const ReadoutGroup& group : groups) {
      most_wide_bytes_ += most_job_bytes(group) / 4;
    }
  }

  bool is_large(SampleRange samples, size_t modules) const {
    return detector_.module_bytes(samples) * modules >
           (modules > few_modules ? most_wide_bytes_ : most_bytes);
  }

 private:
  static constexpr size_t few_modules = 32;
  static constexpr uint64_t most_bytes = 16U << 20;

  Geometry detector_;
  uint64_t most_wide_bytes_ = 0;
};

}  // namespace pluck

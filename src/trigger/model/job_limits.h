// How large and how frequent the leader's jobs are. A benchmark that stands in for the leader needs them too.
#pragma once

#include <vector>

#include "core/groups.h"
#include "format/builder_messages.h"

namespace pluck {

/// The samples of one part of a job, which becomes one pack.
inline constexpr uint64_t job_bytes = 2U << 20;
inline constexpr Duration shortest_job_interval = 2ms;
/// Between hosts each job costs the leader packets, and each of its parts a pack and two syncs.
inline constexpr Duration job_interval_between_hosts = 10ms;
/// In each class.
inline constexpr size_t jobs_per_builder = 12;

/// How many cores each of the group's builders would need for all of its samples, up to 4. It gets parts that
/// are that many times larger, and as many times more bulk ones, or waiting for the disks would leave them
/// idle.
inline uint64_t cores_per_builder(const Geometry& detector, const ReadoutGroup& group) {
  constexpr uint64_t bytes_per_core_second = 2'000'000'000;
  const uint64_t bytes_per_second =
      group.modules.size() *
      detector.module_bytes({SampleIndex{0}, SampleIndex{1s / detector.sample_period}});
  return group.builders.empty()
             ? 1
             : std::clamp<uint64_t>(bytes_per_second / bytes_per_core_second / group.builders.size(), 1,
                                    max_part_bytes / job_bytes);
}

/// A full job of the group, which is the most that a large trigger opens and the unit of a builder's room.
/// Each host that has a builder makes a part of it.
inline uint64_t most_job_bytes(const Geometry& detector, const ReadoutGroup& group,
                               uint64_t part_bytes = job_bytes) {
  const size_t parts = std::clamp<size_t>(group.builders.size(), 1, group.hosts.size());
  return std::min(max_part_bytes, parts * part_bytes * cores_per_builder(detector, group));
}

/// By group, the most bytes of a job that a small trigger opens. Each job costs the leader two messages and
/// each part a pack, so where hosts share the modules a job has room for a whole tick of heavy load.
std::vector<uint64_t> most_gathered_bytes(const Config& config, const ReadoutGroups& groups);

/// How often each group hands out a job of each class that has work.
Duration job_interval(const Config& config, const ReadoutGroups& groups);

/// Tells the large triggers, whose work is bulk. One on many modules is in the jobs of all groups, so it is
/// large as soon as it would be a good part of each.
class SizeLimit {
 public:
  SizeLimit(const Geometry& detector, const ReadoutGroups& groups) : detector_(detector) {
    for (const ReadoutGroup& group : groups) {
      most_wide_bytes_ += most_job_bytes(detector, group) / 4;
    }
  }

  bool is_large(SampleRange samples, size_t modules) const {
    return detector_.module_bytes(samples) * modules > (is_wide(modules) ? most_wide_bytes_ : most_bytes);
  }
  static bool is_wide(size_t modules) { return modules > few_modules; }

 private:
  static constexpr size_t few_modules = 32;
  static constexpr uint64_t most_bytes = 16U << 20;

  Geometry detector_;
  uint64_t most_wide_bytes_ = 0;
};

}  // namespace pluck

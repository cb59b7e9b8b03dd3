#pragma once

#include <span>
#include <vector>

#include "trigger/shard/planning/task.h"

namespace pluck {

/// The packs of some tasks, end to end.
struct TaskPacks {
  struct Part {
    /// The task's packs, or null if only one module's share of them is here. A retry replaces them.
    PackList whole;
    SampleIndex end;
    uint32_t packs_through = 0;  ///< Those of this task and all before it.
  };

  std::vector<Part> parts;
  PackList packs;
  uint64_t last_round = 0;
};

/// The packs of a SharedWindow's tasks. They go by descending Task::end, so that a window that begins later
/// needs only the first.
///
/// A job has the samples of a whole group, so the windows on all its busy modules have the same tasks. They
/// then share one list, which is made once and stands once in a page.
class WindowPacks {
 public:
  WindowPacks() = default;
  /// Each task has reported, and is there once.
  WindowPacks(std::vector<Task*> tasks, ModuleId module);

  const PackList& list() const { return list_->packs; }
  /// How many of the list's first a window needs that begins here.
  uint32_t needed_from(SampleIndex begin) const;
  /// True the first time in each round, for all that share the list.
  bool is_new_to(uint64_t round) const { return std::exchange(list_->last_round, round) != round; }

 private:
  std::shared_ptr<TaskPacks> list_;
  size_t tasks_ = 0;  ///< So many of the list's first are this window's.
};

}  // namespace pluck

#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "trigger/planning/planning.h"

namespace pluck {

struct Task;
using Tasks = absl::InlinedVector<std::shared_ptr<Task>, 3>;

struct SharedWindow;
using SharedWindows = std::vector<std::shared_ptr<SharedWindow>>;

/// The planner's side of a trigger: the tasks that between them have all of its samples. A long trigger has a
/// SharedWindow for each of its modules instead.
struct Plan : Wish {
  uint32_t unfinished = 0;  ///< How many things it waits for.
  bool is_shared_window = false;
  Tasks tasks;
  SharedWindows windows;
};

/// The union of long windows on one module that end at nearly the same time, planned as if it were one
/// trigger.
struct SharedWindow : Plan {
  size_t most_shared_jobs = 0;
  std::vector<Plan*> dependants;  ///< Until it is finished.

  // Once it is finished. It keeps its tasks only if it is spoiled.
  PackList packs;  ///< By descending Task::end, so that a window that begins later needs only the first.
  std::vector<SampleIndex> pack_ends;
  std::vector<Gap> missing;  ///< Merged.
  bool is_deferred = false;
  bool is_spoiled = false;
  std::shared_ptr<SharedWindow> next_attempt;
  uint64_t last_round = 0;  ///< The round whose output last had its packs.
};

/// The planner's side of a job.
struct Task {
  Job job;  ///< With its ranges only once it is done, and spoiled.
  uint64_t bytes = 0;
  uint64_t fragments = 0;
  SampleIndex end;  ///< Of its latest range.
  Instant created;
  std::optional<Instant> handed_out;  ///< Known in the large lane only.
  uint32_t serial = 0;                ///< Its name in the Coverage.
  std::vector<Plan*> dependants;      ///< Until it is done.

  std::optional<JobResult> result;
  /// Modules that a later trigger must fetch again, because they were handed back or have a gap that may not
  /// last. Ascending.
  std::vector<ModuleId> spoiled;

  uint64_t last_plan = 0;   ///< The plan that last took it up, so that a plan lists it once.
  uint64_t last_round = 0;  ///< The round whose output last listed its packs, and where they begin.
  uint32_t pack_place = 0;
};

}  // namespace pluck

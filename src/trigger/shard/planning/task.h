#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "trigger/model/planning.h"

namespace pluck {

struct Task;
using Tasks = absl::InlinedVector<std::shared_ptr<Task>, 3>;

struct SharedWindow;
using SharedWindows = std::vector<std::shared_ptr<SharedWindow>>;

/// The planner's side of a trigger: the tasks that between them have all of its samples. A long trigger has a
/// SharedWindow for each of its modules instead.
struct Plan : Wish {
  uint64_t round = 0;       ///< In which it began.
  uint32_t unfinished = 0;  ///< How many things it waits for.
  bool is_shared_window = false;
  bool is_held_up = false;                ///< Whether it has had to wait for a retry.
  JobClass job_class = JobClass::normal;  ///< Its class, on modules that are within their share.
  Tasks tasks;
  SharedWindows windows;
};

/// The union of long windows on one module that end at nearly the same time, planned as if it were one
/// trigger.
struct SharedWindow : Plan {
  size_t most_shared_jobs = 0;
  std::vector<Plan*> dependants;  ///< Until it is finished.
  bool is_closed = false;

  // Once it is finished, or has all but the links `listed_but`.
  SharedLinks listed_but;
  PackList packs;  ///< By descending Task::end, so that a window that begins later needs only the first.
  std::vector<SampleIndex> pack_ends;
  std::vector<Gap> missing;  ///< Merged.
  uint64_t last_round = 0;   ///< The round whose output last had its packs, and where.
  uint32_t list_place = 0;
};

/// The planner's side of a job and its retries.
struct Task {
  struct PassingGaps {
    uint64_t round = 0;     ///< In which they were reported.
    std::vector<Gap> gaps;  ///< Merged.
  };

  TriggerId last_trigger;
  JobClass job_class = JobClass::normal;
  bool is_forgotten = false;  ///< By the Coverage.
  uint32_t group = 0;
  SampleIndex end;  ///< Of its latest range.
  Instant created;
  Instant sealed;
  decltype(Wish::held) held{};    ///< That of its triggers, more or less.
  SharedLinks only;               ///< That of its triggers.
  RangeSet<LinkId> asked_again;   ///< Unless it is empty, the task is for these links alone.
  uint32_t serial = 0;            ///< Its name in the Coverage.
  std::vector<Plan*> dependants;  ///< Those that wait for it.

  PackList packs;                           ///< Null until the first report.
  std::shared_ptr<const TakenPacks> taken;  ///< If it has any. They are the last of `packs`.
  std::vector<Gap> gaps;                    ///< Merged, and without the passing ones.
  std::vector<PassingGaps> passing;         ///< See task_gaps.h.
  Awaited awaited;

  uint64_t last_plan = 0;   ///< The plan that last took it up, so that a plan lists it once.
  uint64_t last_round = 0;  ///< The round whose output last had its packs, and where.
  uint32_t list_place = 0;

  bool has_gaps() const { return !gaps.empty() || !passing.empty(); }
  /// Whether, of one module's links, it asks again for just these.
  bool asks_again_for(const RangeSet<LinkId>& links, LinkRange module) const {
    return (RangeSet<LinkId>{{module}} & asked_again) == links;
  }
};

}  // namespace pluck

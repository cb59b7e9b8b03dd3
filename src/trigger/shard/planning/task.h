#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <vector>

#include "trigger/model/planning.h"

namespace pluck {

class PlannedBatch;
struct TaskPacks;

/// One of a batch's uses.
struct UseRef {
  PlannedBatch* batch = nullptr;
  uint32_t use = 0;
};

/// Where rows get samples from: a Task or a SharedWindow. It never leaves its Planner, which only one thread
/// runs at a time.
struct SampleSource : boost::intrusive_ref_counter<SampleSource, boost::thread_unsafe_counter> {
  explicit SampleSource(bool window) : is_window(window) {}
  SampleSource(const SampleSource&) = delete;
  SampleSource& operator=(const SampleSource&) = delete;
  virtual ~SampleSource() = default;

  bool is_window;
  uint64_t last_row = 0;    ///< The turn of the row that last took it up, so that a row lists it once.
  uint64_t last_stint = 0;  ///< That of the batch that last took it up, and its use there.
  uint32_t last_use = 0;
  uint32_t use_place = 0;  ///< Where its packs were last put in the output of `last_round`.
  uint64_t last_round = 0;
  PackList packs;                  ///< Null until a task's first report, or until a window's are listed.
  std::vector<UseRef> dependants;  ///< The uses that have rows waiting for it.
};

/// The planner's side of a job and its retries.
struct Task final : SampleSource {
  struct PassingGaps {
    uint64_t round = 0;     ///< In which they were reported.
    std::vector<Gap> gaps;  ///< Merged.
  };

  Task() : SampleSource(false) {}

  /// Whether a trigger on these modules, which ascend, has to wait for it.
  bool keeps_waiting(std::span<const ModuleId> modules) const {
    return packs == nullptr || (is_awaiting && std::ranges::any_of(modules, [this](ModuleId module) {
                                  return std::ranges::binary_search(awaited.modules, module);
                                }));
  }
  /// Whether, of one module's links, it asks again for just these.
  bool asks_again_for(const RangeSet<LinkId>& links, LinkRange module) const {
    return (RangeSet<LinkId>{{module}} & asked_again) == links;
  }

  // All that sharing it usually reads comes first. A late window finds none of it in the cache.
  JobClass job_class = JobClass::normal;
  bool is_forgotten = false;  ///< By the Coverage.
  bool is_awaiting = false;   ///< Whether `awaited` has any modules.
  bool has_gaps = false;      ///< Of either kind.
  HeldTime held{};            ///< That of its triggers, more or less.
  uint32_t pack_count = 0;
  uint32_t serial = 0;  ///< Its name in the Coverage.
  TriggerId last_trigger;
  Instant created;
  SampleIndex end;  ///< Of its latest range.

  uint32_t group = 0;
  Instant sealed;
  SharedLinks only;                         ///< That of its triggers.
  RangeSet<LinkId> asked_again;             ///< Unless it is empty, the task is for these links alone.
  std::shared_ptr<const TakenPacks> taken;  ///< If it has any. They are the last of `packs`.
  std::vector<Gap> gaps;                    ///< Merged, and without the passing ones.
  std::vector<PassingGaps> passing;         ///< See task_gaps.h.
  Awaited awaited;
  SharedLinks judged_for;  ///< The last silent links that `awaited` was compared with, and the result.
  bool awaits_only_those = false;
  std::weak_ptr<TaskPacks> heads;  ///< The last list for a window that begins with this task.
};

using TaskPtr = boost::intrusive_ptr<Task>;

}  // namespace pluck

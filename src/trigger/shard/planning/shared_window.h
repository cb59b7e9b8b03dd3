#pragma once

#include <optional>

#include "trigger/shard/planning/planned_batch.h"
#include "trigger/shard/planning/window_packs.h"

namespace pluck {

/// The union of long windows on one module that end at nearly the same time. It is a source to its triggers,
/// and is itself planned as a batch of one row.
struct SharedWindow final : SampleSource {
  /// It has no samples yet.
  SharedWindow(const RowRef& trigger, ModuleId own_module, size_t most_jobs)
      : SampleSource(true), module(own_module), most_shared_jobs(most_jobs) {
    FetchBatch one{.terms = trigger.batch->terms(), .modules = {module}};
    one.end_row({.id = trigger.id(), .samples = {trigger.samples().begin, trigger.samples().begin}});
    plan.emplace(std::move(one), trigger.batch->round(), this);
    plan->hold_open(plan->begin_row());
  }

  RowRef row() { return {&*plan, 0}; }
  bool is_finished() const { return !plan; }

  ModuleId module;
  size_t most_shared_jobs;
  std::optional<PlannedBatch> plan;  ///< Until it is finished. Being open to triggers keeps its row open.
  JobClass job_class = JobClass::normal;  ///< That of its triggers, on modules within their share.
  bool is_closed = false;

  // Once it is finished, or has all but the links `listed_but`.
  SharedLinks listed_but;
  WindowPacks listed;
  std::vector<Gap> missing;  ///< Merged.
};

using WindowPtr = boost::intrusive_ptr<SharedWindow>;

}  // namespace pluck

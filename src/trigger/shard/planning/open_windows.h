#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <tuple>

#include "trigger/shard/planning/shared_window.h"

namespace pluck {

/// The SharedWindows that later triggers may still join.
///
/// Planning a window takes a step for each job that has a part of it. Each SharedWindow stays open for a
/// fixed part of its length, so however many long triggers come, the steps in a second do not grow with that
/// length. The price is a wait of up to that part, records that name a few packs from just after their
/// windows, and a list of packs in the log. That costs as much as several triggers that use the jobs
/// directly.
class OpenWindows {
 public:
  /// A record may have `most_jobs` in all its windows together. A job has the samples of one `tick`, and
  /// perhaps only `job_samples` of a module.
  OpenWindows(const Geometry& detector, size_t most_jobs, Duration tick, int64_t job_samples);

  /// Whether the trigger is to join windows: if it has very many jobs, or is long and has much company.
  /// Ask once for each trigger.
  bool is_worth_sharing(SampleRange samples, std::span<const ModuleId> modules) {
    return samples.size() >= least_samples_ &&
           (samples.size() >= sure_samples_ || is_crowded(samples, modules));
  }

  /// The window that this trigger is to join on the module. It is new and empty if none fits.
  SharedWindow& find_or_open(const RowRef& trigger, ModuleId module, JobClass job_class, Instant now);
  /// No later trigger joins a window that is open now on such a module.
  void forget(absl::FunctionRef<bool(ModuleId)> is_meant) {
    absl::erase_if(joinable_, [&](const auto& entry) { return is_meant(std::get<ModuleId>(entry.first)); });
  }

  Instant next_close() const { return closing_.empty() ? never : closing_.begin()->first; }
  /// Closes the window that is due next. Its row has still to be counted down for that.
  WindowPtr close_next();

 private:
  /// The module, the class, the cohort, whether the triggers have many modules, FetchTerms::held and `only`,
  /// and the window's end in units of 2^N samples, with that N.
  using Key = std::tuple<ModuleId, JobClass, Cohort, bool, uint16_t, SharedLinks, int64_t, int>;
  /// How many triggers have had the same module, end and N.
  struct Crowd {
    uint32_t tag = 0;
    uint32_t size = 0;
  };

  bool is_crowded(SampleRange samples, std::span<const ModuleId> modules);

  Geometry detector_;
  size_t most_jobs_;
  int64_t least_samples_;
  int64_t sure_samples_;
  uint32_t least_crowd_;
  std::vector<Crowd> crowds_;  ///< By hash. One takes another's place, since either choice is safe.
  absl::flat_hash_map<Key, SharedWindow*> joinable_;
  std::multimap<Instant, std::pair<Key, WindowPtr>> closing_;
};

}  // namespace pluck

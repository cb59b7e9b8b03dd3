#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <tuple>

#include "trigger/shard/planning/task.h"

namespace pluck {

/// The SharedWindows that later triggers may still join.
///
/// Planning a window takes a step for each job that has a part of it. Each SharedWindow stays open for a
/// fixed part of its length, so however many long triggers come, the steps in a second do not grow with that
/// length. The price is a wait of up to that part, and records that name a few packs from just after their
/// windows.
class OpenWindows {
 public:
  /// A record may have `most_jobs` in all its windows together.
  OpenWindows(const Geometry& detector, size_t most_jobs);

  /// Whether a window is worth sharing. A shorter one has few jobs.
  bool is_long(SampleRange samples) const { return samples.size() >= least_samples_; }

  /// The window that this trigger is to join on the module. It is new and empty if none fits.
  const std::shared_ptr<SharedWindow>& find_or_open(const Plan& trigger, ModuleId module, JobClass job_class,
                                                    Instant now);
  /// No later trigger joins a window that is open now on such a module.
  void forget(absl::FunctionRef<bool(ModuleId)> is_meant) {
    absl::erase_if(joinable_, [&](const auto& entry) { return is_meant(std::get<ModuleId>(entry.first)); });
  }

  Instant next_close() const { return closing_.empty() ? never : closing_.begin()->first; }
  /// Closes the window that is due next. Being open has counted towards its `unfinished`.
  std::shared_ptr<SharedWindow> close_next();

 private:
  /// The module, the class, the cohort, whether the triggers have many modules, Wish::held, Wish::only, and
  /// the window's end in units of 2^N samples, with that N.
  using Key = std::tuple<ModuleId, JobClass, Cohort, bool, uint16_t, SharedLinks, int64_t, int>;

  Geometry detector_;
  size_t most_jobs_;
  int64_t least_samples_;
  absl::flat_hash_map<Key, std::shared_ptr<SharedWindow>> joinable_;
  std::multimap<Instant, std::pair<Key, std::shared_ptr<SharedWindow>>> closing_;
};

}  // namespace pluck

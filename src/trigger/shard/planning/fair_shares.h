#pragma once

#include <vector>

#include "trigger/model/planning.h"

namespace pluck {

/// Tells which modules ask for more than their share. Their small triggers' work goes into the bulk class, so
/// that the other modules of the group do not wait for it. Any choice is safe, since a class decides only how
/// soon samples are fetched.
///
/// Each module has a token bucket, in samples. A module that empties its bucket is over its share until it
/// has tokens to spare again, which takes milliseconds once a hot region has moved on. All of its work is
/// bulk meanwhile, because windows that overlap would otherwise be fetched once in each class.
class FairShares {
 public:
  /// The median is that of the `own` modules.
  FairShares(const Geometry& detector, std::vector<ModuleId> own, Instant now);

  /// The class of the module's new ranges, for a trigger of the class `own`.
  JobClass class_of(ModuleId module, JobClass own) const {
    return own == JobClass::normal ? classes_[module.value] : own;
  }
  /// For a small trigger, by module.
  const std::vector<JobClass>& classes() const { return classes_; }

  /// Counts samples that are to be fetched for a small trigger, whose window has `window` samples.
  void charge(ModuleId id, int64_t samples, int64_t window) {
    Module& module = modules_[id.value];
    module.used += samples;
    module.tokens -= samples;
    if (is_waived_) {
      module.tokens = bucket_;
    } else if (module.tokens < 0) {
      module.tokens = 0;
      module.window = window;
      classes_[id.value] = JobClass::bulk;
    }
  }
  /// While shares are waived, no module is over its own.
  void waive(bool is_waived);
  /// Fills the buckets.
  void review(Instant now);

 private:
  struct Module {
    int64_t tokens = 0;
    int64_t used = 0;    ///< Since `measured_since_`.
    int64_t window = 0;  ///< The length of the one that last emptied the bucket.
  };

  void measure_share(Instant now);

  std::vector<ModuleId> own_;
  Duration sample_period_;
  int64_t bucket_;
  double share_;  ///< Of a module's own rate.
  bool is_waived_ = false;
  Instant filled_at_;
  Instant measured_since_;
  std::vector<Module> modules_;
  std::vector<JobClass> classes_;
};

}  // namespace pluck

#pragma once

#include "trigger/model/job_limits.h"
#include "trigger/model/rows.h"

namespace pluck {

/// Tells when triggers on many modules are most of the work, though none is large by its bytes. Each of those
/// is a fragment on hundreds of links, and is in the jobs of all groups. While they *flood*, they count as
/// large, so that small triggers overtake them and are not refused for them.
///
/// A few of them stay in the normal class, since a second class costs each group a second job at each tick.
/// Either choice is safe.
class WideFlood {
 public:
  /// `sizes` must outlive it.
  explicit WideFlood(const SizeLimit& sizes) : sizes_(sizes) {}

  void add(const Rows& rows);
  /// A trigger that is refused as part of the flood keeps it going, as it would if it were taken.
  void add_refused(size_t modules) { add_wide(modules); }
  /// Call it every few milliseconds.
  void review(Instant now);

  bool is_on() const { return is_on_; }

 private:
  void add_wide(size_t modules);

  const SizeLimit& sizes_;
  // These fade with time. Windows count once for each module.
  double wide_triggers_ = 0;
  double wide_windows_ = 0;
  double other_windows_ = 0;
  Instant reviewed_at_;
  bool is_on_ = false;
};

}  // namespace pluck

#pragma once

#include "trigger/model/demand.h"
#include "trigger/model/held_rows.h"
#include "trigger/shard/claims/own_modules.h"

namespace pluck {

/// The frames that a shard claims on each of its modules for some rows.
///
/// Nearly all windows are saved a moment after they end, long before anything depends on just where they lie.
/// So windows in the recent past are left uncounted, and come and go by the batch. One coarse range, the
/// *cover*, claims them all. They are *counted* into a Demand when they grow old, or a hold has no room for
/// the cover.
class CoarseDemand {
 public:
  /// They must outlive it.
  explicit CoarseDemand(const OwnModules& own) : own_(own), modules_(own.of_all()), counted_(own.of_all()) {}

  void add(const Rows& rows);
  /// The same, for rows that are to be counted in any case. Others of their batch may have been added.
  void add_counted(const Rows& rows) { count(rows, 1); }
  /// They must have been added.
  void remove(const Rows& rows);

  /// Windows within `recent`, which may be empty, need not be counted. A module is covered only while its
  /// claims then have at most `room` samples.
  void set_recent(SampleRange recent, int64_t room);
  /// All windows on these modules are counted, until each such call has been taken back by one with false.
  void forbid_cover(std::span<const ModuleId> modules, bool is_forbidden);

  const Demand& counted() const { return counted_; }
  /// At least the windows, once for each of their modules.
  int64_t windows() const { return counted_windows_ + uncounted_sum_.windows; }
  /// At least the samples that they need, over all modules.
  int64_t most_total_size() const {
    return counted_.most_total_size() + std::min(uncounted_sum_.samples, cover().size() * own_.size());
  }

  /// The first `most` ranges that are claimed within this one, with the module's cover as of the last
  /// take_changed(). They may touch.
  std::vector<SampleRange> ranges(ModuleId id, SampleRange within, size_t most) const;
  /// A set that includes all frames whose claims may have changed since the last call.
  SampleSet take_changed(ModuleId id);

 private:
  struct Note {
    SampleRange hull;
    WindowSum sum;
  };
  struct Module {
    TriggerId last_uncounted;  ///< No later batch has an uncounted window on it.
    int32_t vetoes = 0;        ///< From forbid_cover().
    SampleRange cover;
  };

  SampleRange cover() const { return {recent_.begin, uncounted_end_}; }
  bool needs_cover(const Module& module) const {
    return !uncounted_.empty() && module.last_uncounted >= uncounted_.front().rows.batch().name();
  }
  bool is_vetoed(const TriggerRow& row) const;
  void count(const Rows& rows, int64_t sign);
  void count_all();

  const OwnModules& own_;
  std::vector<Module> modules_;
  int64_t vetoes_ = 0;  ///< Of all modules.
  Demand counted_;
  int64_t counted_windows_ = 0;
  HeldRows<Note> uncounted_;
  WindowSum uncounted_sum_;  ///< Of their notes.
  SampleRange recent_;
  SampleIndex uncounted_end_;  ///< No uncounted window ends later.
  int64_t room_ = 0;
};

}  // namespace pluck

#pragma once

#include <array>
#include <vector>

#include "trigger/model/held_rows.h"
#include "trigger/model/sums.h"

namespace pluck {

/// Bounds the unsaved triggers whose decisions came late by differing times (A2).
///
/// Their windows lie all over the buffer. If they stay unsaved for long, each has to be claimed by itself on
/// all its nodes, and many have to be copied to the holds at once. That is more work than to save them, and
/// so slows down what would end it. Admission's wait counts only bytes, and would let that backlog grow until
/// the nodes no longer answer. This bound is reached while they are still saved before their claims are due.
///
/// Decisions that are equally late, or catch up after a stall, come in the order of their windows, and do not
/// count. Nor does a trigger after some seconds, since it then waits for a node that has failed. Until then
/// the triggers on modules that are *stalled* have a bound of their own, so that they cannot fill the
/// others'.
class ScatteredBacklog {
 public:
  /// Once for each module.
  static constexpr int64_t most_windows = 1 << 17;

  explicit ScatteredBacklog(size_t modules) : is_stalled_(modules) {}

  /// A favoured decision may go somewhat beyond the bound. Only triggers that have been through here count.
  bool has_room(TimeRange window, std::span<const ModuleId> modules, bool is_favoured, DetectorTime now);
  /// Whether each of them would have room after all the others. With `modules`, only one on those is asked
  /// for.
  bool surely_has_room(const Sums& sums, DetectorTime now);
  bool surely_has_room(const Sums& sums, std::span<const ModuleId> modules) const;
  void add(const Rows& rows);
  void remove(const Rows& rows);
  /// Call it every few milliseconds.
  void review(Instant now);
  /// By module. It matters only while is_filling().
  void note_stalled(std::vector<bool> is_stalled);

  bool is_filling() const { return windows_[0] + windows_[1] >= most_windows / 2; }
  bool is_late(TimeRange window) const;
  /// Whether it has turned a decision away just now, as of the last review.
  bool is_refusing() const { return was_refusing_; }

 private:
  bool is_any_stalled(std::span<const ModuleId> modules) const;
  void count(const Rows& rows, int64_t sign);

  DetectorTime now_;
  DetectorTime last_late_;
  HeldRows<uint64_t> counted_;  ///< With their generations.
  uint64_t generation_ = 0;
  Instant renewed_at_;
  std::vector<bool> is_stalled_;
  bool has_stalled_ = false;
  std::array<int64_t, 2> windows_{};  ///< Of the triggers without a stalled module, and of those with one.
  Instant refused_at_ = Instant::min();
  bool has_refused_ = false;
  bool was_refusing_ = false;
};

}  // namespace pluck

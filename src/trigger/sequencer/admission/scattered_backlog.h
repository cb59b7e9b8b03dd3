#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "core/range.h"

namespace pluck {

/// Bounds the unsaved triggers whose decisions came late by differing times (A2).
///
/// Their windows lie all over the buffer. If they stay unsaved for long, each has to be claimed by itself on
/// all its nodes, and many have to be copied to the holds at once. That is more work than to save them, and
/// so slows down what would end it. Admission's wait counts only bytes, and would let that backlog grow until
/// the nodes no longer answer. This bound is reached while they are still saved before their claims are due.
///
/// Decisions that are equally late, or catch up after a stall, come in the order of their windows, and do not
/// count. Nor does a trigger after some seconds, since it then waits for a node that has failed.
class ScatteredBacklog {
 public:
  /// Once for each module.
  static constexpr int64_t most_windows = 1 << 17;

  /// A favoured decision may go somewhat beyond the bound. Only a trigger that has been through here counts.
  bool has_room(TimeRange window, bool is_favoured, DetectorTime now);
  void add(TriggerId id, TimeRange window, size_t modules);
  void remove(TriggerId id, TimeRange window);
  /// Call it every few milliseconds.
  void review(Instant now);

  /// Whether it has turned a decision away just now, as of the last review.
  bool is_refusing() const { return was_refusing_; }

 private:
  bool is_late(TimeRange window) const;

  DetectorTime now_;
  DetectorTime last_late_;
  /// The windows of those that count, by trigger. The newer generation is the first.
  std::array<absl::flat_hash_map<TriggerId, int64_t>, 2> generations_;
  Instant renewed_at_;
  int64_t windows_ = 0;
  Instant refused_at_ = Instant::min();
  bool has_refused_ = false;
  bool was_refusing_ = false;
};

}  // namespace pluck

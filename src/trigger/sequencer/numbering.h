#pragma once

#include <functional>

#include "format/page.h"
#include "trigger/model/candidate.h"
#include "trigger/model/rows.h"

namespace pluck {

/// Gives accepted decisions their trigger numbers and their modules, and gathers them into batches.
///
/// No other part of the leader knows of a trigger until its batch is flushed. The log's run, volume and
/// exclusions must not change before then.
class Numbering {
 public:
  struct Hooks {
    std::function<Instant(const TriggerRow&)> ripe_at;
    std::function<Cohort(TriggerId)> cohort_of;
    /// Must append them to the log.
    std::function<void(const Rows&, BatchDecisions)> on_batch;
  };

  Numbering(const Geometry& detector, const LogState& log, Hooks hooks);

  // As in the log's state, but with the triggers that are not flushed.
  TriggerId next() const { return trigger_id(log_.run, log_.counts.accepted + maker_.size() + 1); }
  uint32_t cursor() const { return maker_.empty() ? log_.cursor : decisions_.cursor_after; }
  Cohort cohort() const { return hooks_.cohort_of(next()); }
  uint32_t unflushed() const { return maker_.size(); }
  bool is_flushed(TriggerId id) const { return id < next() - maker_.size(); }

  // Neither takes a dump. They flush a batch that is full.
  TriggerId add(const Batch& batch, uint32_t row, Peer session, bool overtakes);
  /// Its bytes are copied.
  TriggerId add(Waiter waiter, const Candidate& candidate, bool overtakes);
  void flush();

 private:
  /// The maker's next row lacks its number and its time, and the modules of a sequential selector.
  TriggerId add(TriggerRow& row, ByteView encoded, uint32_t sequential);

  Geometry detector_;
  const LogState& log_;
  Hooks hooks_;
  ModuleList all_modules_;
  TriggerBatchMaker maker_;
  BatchDecisions decisions_;
};

}  // namespace pluck

#pragma once

#include "client/client.h"
#include "records/livetime.h"

namespace pluck {

/// A head that is given while the end of the log is unknown has no place, and vouches for no history.
inline bool is_placed(LogPlace head) {
  return head != LogPlace{};
}

/// A run and its events, as of one head of the log, which can be moved on. It reads each page once.
class RunWatch {
 public:
  /// The reader must outlive it.
  static Result<RunWatch> open(Reader& reader, RunNumber run);

  /// Moves on to the latest head. Fails if that is of another history.
  Result<> refresh();

  const RunInfo& run() const { return run_; }
  bool has_stopped() const { return history_.has_stopped(); }
  /// An open run is counted until the head was asked for.
  Livetime livetime(LivetimeDetail detail = LivetimeDetail::totals) const {
    return history_.livetime(as_of_, detail);
  }
  /// What livetime() has had to do without.
  const Losses& losses() const { return losses_; }
  /// Whether a salvage ended the run where the log that was left did.
  bool is_cut_short() const { return run_.is_cut_short; }
  /// The run has at least this many triggers, by the pages that have its events.
  uint64_t least_triggers() const { return least_triggers_; }
  /// Fails if waiting for the run's end is in vain: refresh() accepts no head after one without a place.
  Result<> check_can_follow() const;
  /// The numbers after the last trigger of a run that was cut short, or else nothing. The search for that
  /// trigger starts at `from`, and the run has all numbers before that. If `among` has any, it gives only of
  /// those.
  Result<Losses> lost_tail(uint64_t from, const RangeSet<uint64_t>& among = {}) const;

 private:
  RunWatch(Reader& reader, RunInfo run);
  Result<> read_events();
  Result<> stop_at_last_hole();
  void end_with_archive(const InArchive& archive);

  Reader& reader_;
  RunInfo run_;
  RunHistory history_;
  Losses losses_;
  PageNumber next_page_;
  uint64_t least_triggers_ = 0;
  DetectorTime as_of_;
};

}  // namespace pluck

// The self-triggers' part of the log.
//
// Terms are only ever added at the end, and no self-trigger reads a time that has none yet. So all read each
// time on the same terms, whatever they have seen of the finders or of the configuration (H4).
//
// `decided_until` moves on when a self-trigger has had all earlier clusters answered, and its gaps are logged
// in the same page, with those of the skipped finders. Time that it passes in any other way is a gap of all
// modules (H5).
#pragma once

#include "format/trigger_messages.h"
#include "trigger/commit/log_writer.h"

namespace pluck {

class SearchKeeper {
 public:
  SearchKeeper(const TriggerContext& context, LogWriter& log, const RunClock& clock)
      : config_(context.config), blobs_(context.blobs), log_(log), clock_(clock) {}

  /// Its settings hold for the terms that are added from now on.
  void take_up(const Configured& in_force);

  /// Call it once the state has the run. After a roll the clusters that are on their way go to the new run.
  void begin_run(DetectorTime at, bool is_rolled);
  /// Call it while the run is still open.
  void end_run(DetectorTime at);
  Result<> note(const NoteSearch& note);
  /// Gives up the time whose samples are gone.
  void step();

 private:
  DetectorTime detector_now() const { return clock_.now() - clock_.lead(); }
  /// Each page would then take from the room that is kept for stopping and releasing.
  bool are_disks_full() const { return blobs_.free_bytes() < least_free_bytes; }
  void decide_until(DetectorTime until, std::vector<SearchGap> gaps);
  void follow_exclusions();
  void add_skipped(TimeRange during, std::vector<SearchGap>& gaps) const;
  void extend_terms(const NoteSearch& note);
  void log_gaps(std::vector<SearchGap> gaps);
  SearchGap all_of(TimeRange during) const;

  const Config& config_;
  const BlobStore& blobs_;
  LogWriter& log_;
  const RunClock& clock_;
  SelfTriggerSettings settings_;
  /// These links have been excluded ever since that time, which nothing in the log's state tells.
  RangeSet<LinkId> excluded_;
  DetectorTime excluded_since_;
};

}  // namespace pluck

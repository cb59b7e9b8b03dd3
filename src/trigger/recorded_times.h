#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "trigger/budget.h"
#include "trigger/commit/log_writer.h"
#include "trigger/peers/readout_watch.h"
#include "trigger/record_packs.h"
#include "trigger/trigger.h"

namespace pluck {

/// The leader's part in keeping two complete records of one window from differing.
///
/// Rings know which timestamps they have used, but not those of the rings before them. So the log's state has
/// the times of all complete records, and each Keep passes them on. A node whose clock is before some of them
/// reports those as repeated. Until a node has answered this leader, a record of such a time must wait.
class RecordedTimes {
 public:
  using PassOn = std::function<void(TriggerId, RecordPacks, std::vector<Gap>)>;

  RecordedTimes(LogWriter& log, ReadoutWatch& readouts, bool is_cold_start, PassOn pass_on);

  /// Passes a record on, at once unless it would be complete and must wait for a node's word.
  void on_record(const Trigger& trigger, RecordPacks packs, std::vector<Gap> missing);
  /// Call it before a complete record is appended to the log.
  void add(TimeRange window);
  void step(Budget& budget);

 private:
  struct Waiting {
    TriggerId id;
    KeptPacks packs;
    std::vector<uint32_t> readouts;  ///< Those that are still awaited, apart from its key.
  };

  void pass_on_or_wait(Waiting record);

  LogWriter& log_;
  ReadoutWatch& readouts_;
  PassOn pass_on_;
  Recorded recorded_;
  RangeSet<DetectorTime> inherited_;
  std::map<uint32_t, std::deque<Waiting>, std::greater<>>
      waiting_;  ///< By a readout node that they wait for.
};

}  // namespace pluck

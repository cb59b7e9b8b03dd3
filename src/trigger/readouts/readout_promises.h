#pragma once

#include <deque>
#include <vector>

#include "trigger/commit/log_writer.h"
#include "trigger/readouts/readout_watch.h"

namespace pluck {

/// Whose samples each readout node has promised to keep (R4). Silence ends new promises, and only a write-off
/// ends old ones: a node that is cut off looks like a dead one, and still holds what it has acknowledged.
///
/// A new leader must take every trigger that it inherits for promised. A node that is dead for good would so
/// hold up some more after each takeover. So the log says of each absent node how far it had acknowledged,
/// and no later trigger is called `accepted` until a committed page has taken that back.
class ReadoutPromises {
 public:
  ReadoutPromises(LogWriter& log, const ReadoutWatch& readouts);

  /// Whether the node may have acknowledged the claim of this trigger, and that is not written off.
  bool is_promised(uint32_t readout, TriggerId trigger) const {
    return trigger <= acknowledged(readout) && !is_written_off(readout, trigger);
  }
  bool is_written_off(uint32_t readout, TriggerId trigger) const;
  bool is_dump_written_off(uint32_t readout, TriggerId dump) const;
  /// No later trigger may be called `accepted` for now.
  TriggerId last_acceptable() const;
  uint64_t write_offs() const { return write_offs_; }

  /// Brings LogState::absent_readouts up to date. Call it in each step in which anything is unsaved.
  void step(Instant now);
  /// Adds to AbsentReadout::waited_bytes, and returns them.
  uint64_t count_wait(uint32_t readout, uint64_t log_bytes);
  /// For all triggers and dumps so far. No record that rests on it is in an earlier page.
  void write_off(uint32_t readout);
  /// The same, for dumps alone.
  void write_off_dumps(uint32_t readout);

 private:
  /// An entry that this page takes back.
  struct Return {
    PageNumber page;
    TriggerId acknowledged;
  };

  TriggerId acknowledged(uint32_t readout) const;
  bool is_absent(uint32_t readout) const;
  const AbsentReadout* find(uint32_t readout) const;
  /// Adds the entry if there is none.
  AbsentReadout& change(uint32_t readout);

  LogWriter& log_;
  const ReadoutWatch& readouts_;
  std::span<const ReadoutState> nodes_ = readouts_.modules().readouts();
  std::vector<TriggerId> inherited_;  ///< By node, the most that it may have acknowledged to earlier leaders.
  std::deque<Return> returns_;
  uint64_t write_offs_ = 0;
  Instant next_review_{};
};

}  // namespace pluck

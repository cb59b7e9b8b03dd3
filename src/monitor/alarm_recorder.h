#pragma once

#include "logbook/logbook.h"
#include "monitor/alarm.h"

namespace pluck {

/// Enters each spell of an alarm in the logbook, with the highest figures that its text has had.
///
/// An alarm that keeps coming back gets a few entries, and then the last one counts the further times.
class AlarmRecorder {
 public:
  /// Alarms were last looked for at `watched_until`. Looks more than `longest_gap` apart get an entry too.
  AlarmRecorder(Logbook& book, std::optional<DetectorTime> watched_until, Duration longest_gap)
      : book_(book), watched_until_(watched_until), longest_gap_(longest_gap) {}

  /// Takes the alarms of a poll that began at `time` and lasted for `poll`.
  void add(DetectorTime time, Range<Instant> poll, std::span<const Alarm> alarms);

 private:
  struct Spell {
    LogbookEntry entry;
    /// Of the alarm and then of the related ones, each at its worst.
    std::vector<std::pair<const AlarmKind*, std::string>> texts;
    Range<Instant> seen;
    Instant entered_at;
    int returns = 0;
  };

  void note_gap(DetectorTime time);
  void observe(DetectorTime time, Instant now, const Alarm& alarm);
  void end_unseen(DetectorTime time, Instant now);
  void end_orphans();
  void enter(Spell& spell);

  Logbook& book_;
  std::optional<DetectorTime> watched_until_;
  DetectorTime inherited_until_ = watched_until_.value_or(DetectorTime{});
  Duration longest_gap_;
  std::optional<Instant> looked_at_;
  uint64_t checked_ = 0;                 ///< Of the book's changes, for orphans.
  std::map<std::string, Spell> spells_;  ///< By kind and gist. Ended ones stay for a while.
};

}  // namespace pluck

// Sees the latest burst's dump through to its answer.
//
// If the disks would not take the whole, it asks for a part, and halves that until it fits. All parts of a
// burst have one key and time, so the leader takes at most one, and calls every other a conflict.
#pragma once

#include "client/session.h"
#include "format/search_log.h"
#include "self_trigger/heard_clock.h"

namespace pluck {

class DumpDesk {
 public:
  /// It uses those below this.
  static constexpr uint64_t tags = 2;

  /// Its arguments must outlive it, and `session` must pass the events of its tags on to on_event().
  DumpDesk(World& world, const HeardClock& clock, const Config& config, Session& session)
      : world_(world), clock_(clock), config_(config), session_(session) {}

  /// May be repeated.
  void submit(const Burst& burst);
  void on_event(const DecisionEvent& event);
  Instant step();
  void add_to(Report& report) const;

 private:
  struct Attempt {
    Burst burst;
    Instant whole_due = never;
    Instant part_due = never;
    uint32_t refusals = 0;  ///< Of the whole, for lack of room.
    uint32_t halvings = 0;  ///< 0 unless a part is being asked for.
    bool has_part = false;
    bool has_whole = false;
    std::string cause;  ///< Of the whole's last refusal.
  };

  void on_whole(const DecisionEvent& event, Attempt& attempt);
  void on_part(const DecisionEvent& event, Attempt& attempt);
  void note_refusal(const DecisionEvent& event, Attempt& attempt);
  void raise_alarm(const Attempt& attempt);

  World& world_;
  const HeardClock& clock_;
  const Config& config_;
  Session& session_;
  std::optional<Attempt> attempt_;
  uint64_t bursts_ = 0;
  std::string alarm_;
  DetectorTime alarm_about_;
  Instant alarm_until_;
};

}  // namespace pluck

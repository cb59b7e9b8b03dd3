#pragma once

#include <optional>
#include <string>
#include <vector>

#include "trigger/admission/backlog_gauge.h"
#include "trigger/admission/departures.h"
#include "trigger/admission/room_claim.h"
#include "trigger/commit/log_writer.h"
#include "trigger/intake/inbox.h"
#include "trigger/intake/sessions.h"
#include "trigger/peers/claim_book.h"
#include "trigger/planning/planning_desk.h"

namespace pluck {

/// Decides whether there is room for a trigger (A1). Its samples must fit its modules' hold areas and the
/// disks, and the backlog ahead of it must clear within the configured wait. All three count bytes after
/// sharing.
///
/// A burst may use the whole wait. Once it has run out, the backlog is held at a quarter of it until the
/// overload is over, so that lasting overload gives short waits and a quick recovery. A group's normal
/// backlog turns away only the triggers on its modules. Its bulk backlog turns away only large triggers on
/// them, and small ones on those that are over their share.
///
/// A type with a reserved share has that part of the wait and of each hold area to itself, and competes for
/// the common part with all others.
class Admission {
 public:
  Admission(const TriggerContext& context, const LogWriter& log, const Dispatcher& dispatcher,
            PlanningDesk& planner, const ClaimBook& claims, const Departures& departures);

  /// Why not, if there is no room now or never will be.
  std::optional<Refusal> check(const Candidate& candidate, DetectorTime now);

  /// A trigger counts from add() until its record is committed.
  void add(const Trigger& trigger) { count(trigger, 1); }
  void remove(const Trigger& trigger) { count(trigger, -1); }

  /// Call it every few milliseconds.
  void review(const Inbox& inbox);

  std::optional<DeadCause> busy_everywhere(uint32_t share = 0) const;
  bool is_busy(ModuleId module, uint32_t share = 0) const;
  double hold_used(ModuleId module) const;
  /// All that is turning triggers away now.
  std::vector<Inhibit> inhibits() const;

 private:
  /// The first is the common part.
  struct Share {
    std::string type;
    Duration wait{};
    int64_t hold_samples = 0;
    int64_t max_triggers = 0;
    int64_t max_windows = 0;  ///< On one readout node.
    // What a reserved share's unsaved triggers take, without sharing. The common part counts all triggers.
    int64_t triggers = 0;
    int64_t bytes = 0;
    std::vector<int64_t> samples;  ///< By module.
    /// The latest window that a module had no room for, until it has.
    std::map<ModuleId, SampleRange> turned_away;
  };

  struct Backlog {
    bool is_overloaded = false;
    bool is_full = false;

    void review(Duration wait, Duration longest, bool is_crowded);
  };

  struct Group {
    Backlog normal;
    Backlog bulk;
    bool takes_large = true;
  };

  void count(const Trigger& trigger, int64_t sign);
  bool has_own_room(uint32_t share) const;
  bool has_own_room(uint32_t share, ModuleId module, int64_t samples) const;
  const Group& group_of(ModuleId module) const { return groups_[dispatcher_.groups().of(module)]; }
  bool class_is_full(ModuleId module, uint32_t share) const;
  void review_groups(bool is_crowded);
  bool node_is_full(ModuleId module, uint32_t share) const;
  bool fits(ModuleId module, SampleRange frames, uint32_t share) const;
  bool disks_have_room(uint64_t bytes) const;

  TriggerContext context_;
  const LogWriter& log_;
  const Dispatcher& dispatcher_;
  PlanningDesk& planner_;
  const ClaimBook& claims_;
  const Departures& departures_;
  SizeLimit size_limit_;
  BacklogGauge gauge_;
  uint64_t sample_bytes_;  ///< For one module.
  RoomClaim room_claim_;
  int64_t hold_samples_;
  std::vector<Share> shares_;

  uint64_t free_bytes_ = 0;
  bool is_stalled_ = false;
  std::vector<Group> groups_;
  bool all_are_full_ = false;  ///< Whether the normal class is full in every group.
  bool any_class_is_full_ = false;
};

}  // namespace pluck

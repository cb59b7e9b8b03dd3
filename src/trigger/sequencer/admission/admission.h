#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "trigger/commit/log_writer.h"
#include "trigger/control/departures.h"
#include "trigger/model/candidate.h"
#include "trigger/model/job_limits.h"
#include "trigger/sequencer/admission/backlog_gauge.h"
#include "trigger/sequencer/admission/claim_lag.h"
#include "trigger/sequencer/admission/disk_room.h"
#include "trigger/sequencer/admission/needs.h"
#include "trigger/sequencer/admission/scattered_backlog.h"
#include "trigger/sequencer/admission/wide_flood.h"
#include "trigger/sequencer/intake/sessions.h"
#include "trigger/sequencer/shards/shards.h"

namespace pluck {

/// Decides whether there is room for a trigger (A1). Its samples must fit its modules' hold areas and the
/// disks, and the backlog ahead of it must clear within the configured wait. All three count bytes after
/// sharing. And its claim must be able to arrive before its samples are overwritten.
///
/// A burst may use the whole wait. Once it has run out, the backlog is held at a quarter of it until the
/// overload is over, so that lasting overload gives short waits and a quick recovery. A group's normal
/// backlog turns away only the triggers on its modules. Its bulk backlog turns away only large triggers on
/// them, and small ones on those that are over their share. The lag of its shard counts as a backlog of each
/// class. Triggers on many modules count as large while they flood (see WideFlood).
///
/// A huge trigger fills the bulk class by itself. While one is unsaved and the normal class keeps up, no
/// module counts as over its share, since its small triggers would queue behind the huge one, or be refused
/// for it. Nor does a flood count as large.
///
/// A type with a reserved share has that part of the wait, of each hold area and of the disks to itself, and
/// competes for the common part with all others.
///
/// The small triggers of a modest client (see Throttle) go past a backlog of others', in the reserved class,
/// and are refused only if that class is behind too.
class Admission {
 public:
  Admission(const TriggerContext& context, LogWriter& log, Shards& shards, Needs& needs,
            const Departures& departures, const ModuleWatch& modules);

  /// Why not, if there is no room now or never will be.
  std::optional<Refusal> check(const Candidate& candidate, DetectorTime now);

  /// For a candidate that has passed check(), and awaits no room: whether that would still be so if triggers
  /// with these sums had been added. It may fail though it would.
  bool surely_follows(const Sums& earlier, const Candidate& candidate, Cohort cohort);
  /// Whether any decisions within these sums would pass check() one after another, and await no room, if
  /// their windows begin at reach() or later. It looks at none of them, and fails whenever anything is short.
  bool surely_takes(const Sums& sums, Cohort cohort, DetectorTime now);
  /// After this, check() goes by no bound on the unsaved windows.
  void count_exactly() { needs_.count_for_question(); }
  DetectorTime reach(DetectorTime now) const {
    return now - std::min(context_.config.buffer, lag_.least_reach());
  }

  /// For the size of a candidate that has passed check(): whether it must wait for the storage nodes to
  /// allocate its room, and then be checked again.
  bool awaits_room(uint64_t bytes) { return disks_.awaits_allocation(bytes); }
  /// On a disk. Its hits may be far more than its samples.
  uint64_t bytes_of(const Candidate& candidate) const {
    return context_.config.detector.module_bytes(candidate.samples) * candidate.modules.size() +
           candidate.encoded.size();
  }
  /// For a candidate that has passed check(): whether it should go in the reserved class, though its type
  /// has no share.
  bool overtakes(const Candidate& candidate) const;
  /// If not, none overtakes.
  bool is_any_behind() const { return any_is_behind_; }
  /// Whether the share is a reserved one that is not used up.
  bool has_own_room(uint32_t share) const { return has_own_room_after({}, share); }

  /// As in DiskRoom.
  DiskRoom& disks() { return disks_; }
  const DiskRoom& disks() const { return disks_; }
  void inherit(uint64_t last_taken_bytes) { disks_.inherit(last_taken_bytes); }
  /// A trigger counts from add() until its record is committed, here and in Needs. A batch is added whole.
  void add(const Rows& rows);
  void remove(const Rows& rows);

  /// Call it every few milliseconds. `is_throttling` says that the Throttle is turning decisions away.
  void review(bool is_throttling);

  /// Whom an answer is for.
  struct Asker {
    uint32_t share;
    bool is_modest;
  };
  std::optional<DeadCause> busy_everywhere(Asker asker = {}) const;
  bool is_busy(ModuleId module, Asker asker = {}) const;
  /// Whether places are short, and the triggers that wait for unreachable nodes have half of them.
  bool is_crowded_by_parked() const;
  /// Of the normal class, in the group where it is shortest.
  Duration least_wait() const { return least_wait_; }
  /// By so many samples.
  double hold_used(ModuleId module, int64_t samples) const;
  /// All that is turning triggers away now.
  std::vector<Inhibit> inhibits() const;
  /// If triggers are refused after they have waited for their room: since when they have waited.
  std::optional<Instant> refusing_since() const { return disks_.late_for_all_since(); }
  /// If triggers are turned away because no page is committed, no job finishes or no room is allocated: since
  /// when that has been so.
  std::optional<Instant> stalled_since() const { return stalled_since_; }

 private:
  /// The first is the common part.
  struct Share {
    std::string type;
    Duration wait{};
    int64_t hold_samples = 0;
    int64_t max_triggers = 0;
    int64_t max_windows = 0;  ///< On one readout node.
    // What its unsaved triggers take. The common part counts all in `triggers`, and the rest only if a share
    // is reserved.
    int64_t triggers = 0;
    int64_t bytes = 0;  ///< Without sharing.
    /// The latest window that a module had no room for, until it has.
    std::map<ModuleId, SampleRange> turned_away;
  };

  struct Backlog {
    bool is_overloaded = false;
    bool is_full = false;

    void review(Duration wait, Duration longest);
  };

  struct Group {
    Backlog normal;
    Backlog bulk;
    bool takes_large = true;
    bool takes_modest = true;
    bool is_behind = false;  ///< Whether a small trigger may have a backlog ahead of it.
  };

  void count(const Rows& rows, int64_t sign);
  void note_huge(const Rows& rows);
  bool is_near_a_count(const Sums& sums) const;
  bool may_lose_own_room(const Sums& earlier, const Candidate& candidate) const;
  bool has_own_room_after(const Sums& sums, uint32_t share) const;
  bool has_own_room(uint32_t share, ModuleId module, int64_t samples) const;
  bool has_common_room(ModuleId module, int64_t samples) const;
  /// An overfull node has none of its hold left for any module.
  int64_t hold_taken(ModuleId module) const { return shards_.is_overfull(module) ? hold_samples_ : 0; }
  const Group& group_of(ModuleId module) const { return groups_[shards_.groups().of(module)]; }
  std::optional<DeadCause> lack_of_room(Asker asker) const;
  bool class_is_full(ModuleId module, Asker asker) const;
  bool lacks_bulk_room(const Candidate& candidate) const;
  bool is_waived() const { return !huge_.empty() && most_wait_ <= shares_[0].wait / 2; }
  bool is_flood_bulk() const { return flood_.is_on() && !is_waived(); }
  bool refuses_flood() const;
  void review_stall();
  void review_groups();
  void review_scattered();
  void review_waiver();
  /// So many unsaved triggers are crowded.
  int64_t crowd() const;
  bool is_crowded() const;
  bool node_is_full(ModuleId module, uint32_t share) const;
  bool fits(ModuleId module, SampleRange frames, uint32_t share) const;

  TriggerContext context_;
  const LogWriter& log_;
  Shards& shards_;
  Needs& needs_;
  const Departures& departures_;
  const ModuleWatch& modules_;
  SizeLimit size_limit_;
  WideFlood flood_{size_limit_};
  BacklogGauge gauge_;
  DiskRoom disks_;
  ClaimLag lag_;
  int64_t hold_samples_;
  int64_t max_windows_;  ///< On one readout node, of all shares.
  Instant refused_early_at_{};
  std::vector<Share> shares_;

  bool is_stalled_ = false;
  std::optional<Instant> stalled_since_;
  PageNumber committed_page_;
  Instant committed_at_;
  bool is_throttling_ = false;
  Duration least_wait_{};
  Duration most_wait_{};
  std::set<TriggerId> huge_;
  std::vector<Group> groups_;
  ScatteredBacklog scattered_{context_.config.detector.modules};
  bool all_are_full_ = false;  ///< Whether the normal class is full in every group.
  bool any_class_is_full_ = false;
  bool any_takes_modest_ = true;
  bool all_take_large_ = true;
  bool any_is_behind_ = false;
};

}  // namespace pluck

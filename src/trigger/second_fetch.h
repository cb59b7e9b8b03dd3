#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "trigger/pack_mender.h"
#include "trigger/trigger.h"

namespace pluck {

/// Keeps records from resting on copies that may have gone since their packs were stored (B2).
///
/// A pack may be seconds old when a record names it, if the trigger had to wait for other links. So a trigger
/// is planned a second time if a node with one of its packs came into doubt while it waited. The PlanningDesk
/// shares nothing from before that doubt.
///
/// If the disks have no room to spare, or it has very many gaps, the record waits for the PackMender instead,
/// and the trigger is planned again only if that fails.
///
/// Its samples may have left the readout nodes by then, so the first record is kept, and is used if the
/// second lacks anything that it has, together with whatever the second adds. The SavedGate then sees to its
/// copies.
class SecondFetch {
 public:
  struct Hooks {
    /// It must share no pack that is in doubt.
    std::function<void(TriggerId)> plan;
    std::function<bool()> is_room_short;
    std::function<void(TriggerId, RecordPacks, std::vector<Gap>)> record;
    /// For one that has waited for the mender. A node that it lists as unreachable may be back by now.
    std::function<void(TriggerId, RecordPacks, std::vector<Gap>)> record_mended;
  };

  SecondFetch(World& world, PackMender& mender, Budget& budget, Hooks hooks);

  /// Attends to the records that wait for the mender.
  Instant step();
  /// Passes the planner's final record on, unless it has the trigger planned again.
  void on_record(const Trigger& trigger, RecordPacks packs, std::vector<Gap> missing);
  bool is_under_way(TriggerId id) const { return first_records_.contains(id); }
  bool awaits_mender() const { return !mending_.empty(); }

 private:
  struct FirstRecord {
    KeptPacks packs;
    std::vector<Gap> missing;  ///< Merged once it is planned again.
    Instant packs_since;
    Instant made_at;
  };

  void plan_again(TriggerId id);
  void conclude(TriggerId id, FirstRecord first, RecordPacks packs, std::vector<Gap> missing);

  World& world_;
  PackMender& mender_;
  Budget& budget_;
  Hooks hooks_;
  absl::flat_hash_map<TriggerId, FirstRecord> first_records_;
  std::deque<TriggerId> mending_;  ///< Those of them that are not planned again.
  size_t left_in_round_ = 0;
  Instant next_round_{};
};

}  // namespace pluck

#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "trigger/context.h"
#include "trigger/record_packs.h"
#include "trigger/trigger.h"

namespace pluck {

/// Keeps records from resting on copies that may have gone since their packs were stored (B2).
///
/// A pack may be seconds old when a record names it, if the trigger had to wait for other links. So a trigger
/// is planned a second time if a node with one of its packs came into doubt while it waited. The PlanningDesk
/// shares nothing from before that doubt.
///
/// Its samples may have left the readout nodes by then, so the first record is kept, and is used if the
/// second lacks anything that it has. It is also used if the disks have no room to spare.
class SecondFetch {
 public:
  struct Hooks {
    std::function<void(const Trigger&)> plan;
    std::function<bool()> is_room_short;
    std::function<void(TriggerId, RecordPacks, std::vector<Gap>)> record;
  };

  SecondFetch(const TriggerContext& context, Hooks hooks);

  /// Call it in every step.
  void review() { doubts_of_lists_.clear(); }
  /// Passes the planner's final record on, unless it has the trigger planned again.
  void on_record(const Trigger& trigger, RecordPacks packs, std::vector<Gap> missing);
  bool is_under_way(TriggerId id) const { return first_records_.contains(id); }

 private:
  struct FirstRecord {
    std::vector<PackRef> packs;
    std::vector<ListedPacks> lists;
    std::vector<Gap> missing;  ///< Merged.
  };

  Instant doubted_at(const PackRef& pack) const;
  Instant doubted_at(const PackList& list);
  bool is_in_doubt(RecordPacks packs, Instant since);
  void conclude(TriggerId id, FirstRecord first, RecordPacks packs, std::vector<Gap> missing);

  const BlobStore& blobs_;
  Hooks hooks_;
  absl::flat_hash_map<TriggerId, FirstRecord> first_records_;
  /// For one step, in which many records may name the same list.
  absl::flat_hash_map<PackList, Instant> doubts_of_lists_;
};

}  // namespace pluck

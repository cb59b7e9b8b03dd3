#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "trigger/context.h"
#include "trigger/record_packs.h"
#include "trigger/trigger.h"

namespace pluck {

/// Keeps records from resting on copies that may have gone since their packs were stored (B2).
///
/// A pack may be seconds old when a record names it: another trigger asked for it, or the trigger had to wait
/// for other links. So when a storage node comes into doubt, nothing that was planned until then is shared
/// any more, and a trigger that has a pack on that node is planned a second time.
///
/// Its samples may have left the readout nodes by then, so the first record is kept, and is used if the
/// second lacks anything that it has. It is also used if the disks have no room to spare.
class SecondFetch {
 public:
  struct Hooks {
    std::function<void()> forget_plans;
    std::function<void(const Trigger&)> plan;
    /// Whether the samples of all unsaved triggers would fit so many bytes.
    std::function<bool(uint64_t)> unsaved_fit;
    std::function<void(TriggerId, RecordPacks, std::vector<Gap>)> record;
  };

  SecondFetch(const TriggerContext& context, Hooks hooks);

  /// Call it before anything is planned in a step.
  void review();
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
  bool has_room();
  void conclude(TriggerId id, FirstRecord first, RecordPacks packs, std::vector<Gap> missing);

  World& world_;
  BlobStore& blobs_;
  Hooks hooks_;
  Instant last_doubt_;
  uint64_t free_bytes_ = 0;  ///< When packs could last be stored.
  Instant next_look_at_room_{};
  absl::flat_hash_map<TriggerId, FirstRecord> first_records_;

  // For one step, in which many records may ask the same.
  absl::flat_hash_map<PackList, Instant> doubts_of_lists_;
  std::optional<bool> has_room_;
};

}  // namespace pluck

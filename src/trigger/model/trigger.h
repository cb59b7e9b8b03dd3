#pragma once

#include <absl/container/inlined_vector.h>

#include "core/range.h"
#include "net/world.h"
#include "trigger/model/cohort.h"
#include "trigger/model/key_index.h"
#include "trigger/model/shard_set.h"

namespace pluck {

/// A decision of some client that awaits its final answer.
struct Waiter {
  Peer session;
  uint64_t tag = 0;
};

/// The leader's knowledge of a trigger, from its admission until its record is committed.
struct Trigger {
  // What the shards' reports touch comes first.
  TriggerId id;
  ShardSet shards;            ///< Those that have a part of it.
  ShardSet unsecured;         ///< Those whose nodes have yet to acknowledge its claims.
  ShardSet unjoined;          ///< Those that owe it a piece of its record.
  bool complete = true;       ///< Until its record says otherwise.
  bool is_announced = false;  ///< Whether its clients have been told `accepted`.
  bool is_unkept = false;     ///< Its record or interim record lacks samples that no node kept for it.
  absl::InlinedVector<Waiter, 1> waiters;
  uint32_t join_slot = 0;  ///< In the PieceJoin, while only some shards have given their piece.

  uint32_t share = 0;           ///< 0, or 1 + the place of its type in Config::shares.
  Instant packs_since = never;  ///< No earlier doubt of a storage node concerns its packs.
  TimeRange window;
  SampleRange samples;
  ModuleList modules;
  DecisionId decision;
  PageNumber page;         ///< The one that accepts it.
  Instant ripe_at;         ///< The later of its arrival and the end of its window.
  uint64_t new_bytes = 0;  ///< At least those of its samples that no earlier unsaved trigger needed.
  Cohort cohort;
  uint32_t decision_bytes = 0;  ///< What this leader has added to the log for it, hits included.
  bool overtakes = false;       ///< Whether it goes in the reserved class, past other clients' backlog.
  bool is_counted = false;      ///< As in Needs.
};

}  // namespace pluck

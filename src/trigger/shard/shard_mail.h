// All that passes between the sequencer and a shard. Each way is one ordered queue, which may take any time.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/histogram.h"
#include "trigger/model/left_pack_index.h"
#include "trigger/model/planning.h"
#include "trigger/model/readout_review.h"
#include "trigger/shard/claims/claim_book.h"

namespace pluck {

/// What a shard has to know of the log and of storage.
struct ShardFacts {
  LogState log;                    ///< With only `run`, `excluded`, `lineage` and `cut_short`.
  std::vector<StorageId> unheard;  ///< As in Job.
  Recorded recorded;               ///< This and the next are as in RecordedTimes.
  std::vector<DetectorTime> recorded_ends;
  std::optional<DetectorTime> next_windows;  ///< As in Keep.
};

/// A shard takes up all of it at once, so no Keep has a claim without the releases that made room for it.
struct ShardOrders {
  std::shared_ptr<const ShardFacts> facts;
  std::optional<PassedTimes> inherited;  ///< In the first orders.
  /// Those with a module in the shard. The first shard also has those with none.
  std::vector<Rows> claims;
  TriggerId numbered;  ///< The shard now has its parts of all triggers up to this one.
  std::vector<std::pair<NamedRows, SharedLinks>> narrows;
  std::vector<NamedRows> releases;
  RangeSet<LinkId> behind;  ///< For LagWatch::note_behind().
  /// Keeps go out only for a review, and the first comes after the last inherited claim (R3).
  std::shared_ptr<const ReadoutReview> review;
  std::optional<bool> is_rank_confirmed;

  PlanningTerms terms;  ///< They hold for all of `fetches`.
  std::vector<FetchOrder> fetches;

  uint64_t work = 0;  ///< Of all claims and fetches so far, in the units of a Budget.
  /// Asks for a ShardAudit. It is the samples of all claims so far, without sharing.
  std::optional<int64_t> charged;
};

/// What takes a shard some time to work out, or seldom changes.
struct ShardAudit {
  int64_t charged = 0;               ///< As in the orders.
  int64_t size = 0;                  ///< At least the samples that were claimed then, over all modules.
  std::vector<ModuleId> overfull;    ///< Those of overfull nodes.
  std::vector<ModuleId> over_share;  ///< As in FairShares.
  std::vector<uint32_t> detoured;    ///< The nodes whose last answers came through a builder.
  CoarseHistogram round_times;       ///< As in PlanningDesk.
};

/// The sequencer takes it up in this order. So it knows of a node's return before that leads to `accepted`
/// (R4), and doubts an unheard storage node before a record names a pack on it (B2).
struct ShardReport {
  std::vector<ReadoutAnswer> answers;
  std::vector<NamedRows> secured;  ///< The shard's nodes keep these triggers' samples.
  bool asks_rank = false;          ///< As in ReadoutRoutes.

  std::vector<FinishedJob> jobs;
  uint64_t bytes_fetched = 0;
  uint64_t room_taken = 0;  ///< By one copy of those jobs' packs.
  Instant made_at;
  std::vector<ByClass<JobBacklog>> backlogs;  ///< For each of the shard's groups.
  PieceBatch records;

  uint64_t work = 0;     ///< As in the last orders that it has taken up.
  bool is_full = false;  ///< As in PlanningDesk.
  std::optional<ShardAudit> audit;
};

}  // namespace pluck

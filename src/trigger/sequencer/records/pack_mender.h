#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "core/lifetime.h"
#include "trigger/commit/log_writer.h"
#include "trigger/model/budget.h"
#include "trigger/model/context.h"
#include "trigger/model/pack_uses.h"
#include "trigger/model/rows.h"

namespace pluck {

/// Finds out whether a record's packs still have two copies, after a node with one has come into doubt, and
/// makes the copies that are missing (B2).
///
/// Repair would wait half a minute for a silent node. So the leader has the nodes check their copies, and if
/// one is left it reads that and writes it to one more node. A pack that its nodes still have costs no room.
///
/// It works only on the packs that it is asked about, so whoever waits must ask again and again.
class PackMender {
 public:
  /// The other rows' packs all have two copies.
  struct Verdicts {
    RowSet pending;  ///< Ask again later.
    RowSet lost;     ///< Every node lacks one of their packs. The others have two copies.
  };

  PackMender(const TriggerContext& context, const LogWriter& log, Budget& budget);

  /// Call it in every step, before the others.
  void step();
  /// The rows with a pack on a node that has come into doubt since then, unless the pack has been shown twice
  /// after that. `since` is Draft::packs_since.
  RowSet in_doubt(std::span<const PackUse> uses, RowSet rows, Instant since);
  Verdicts judge(std::span<const PackUse> uses, const Rows& rows, Instant since);
  /// Whether a wait that began then should end. Pages can be stored, yet no pack has been mended for long, as
  /// when no disk has room or all copies are out of reach.
  bool is_hopeless(Instant waiting_since) const;

 private:
  enum class Verdict : uint8_t { two_copies, lost, pending };
  struct Case {
    enum class State : uint8_t { open, under_way, mended, lost };

    BlobRef ref;  ///< Once it is mended, with the two nodes that have it.
    VolumeId volume;
    State state = State::open;
    Instant began_at = Instant::min();  ///< The latest attempt.
  };

  Instant doubted_at(const BlobRef& pack) const;
  Instant doubted_at(const PackList& list);
  Verdict judge(const BlobRef& pack, VolumeId volume, Instant since);
  void begin(Case& pack);
  void on_copies(const BlobRef& pack, const std::vector<StorageId>& holders);
  void end(const BlobRef& pack, Case::State state);

  World& world_;
  BlobStore& blobs_;
  PageArchive& archive_;
  const LogWriter& log_;
  Budget& budget_;
  absl::flat_hash_map<BlobId, Case> cases_;
  std::deque<BlobId> queued_;
  bool may_have_missed_doubts_ = false;  ///< As in BlobStore, for one step.
  size_t active_ = 0;
  uint64_t active_bytes_ = 0;
  Instant hopeful_at_;
  Instant needed_at_;  ///< When a pack was last pending.
  /// For one step, in which many records may name the same list.
  absl::flat_hash_map<PackList, Instant> doubts_of_lists_;
  Lifetime lifetime_;
};

}  // namespace pluck

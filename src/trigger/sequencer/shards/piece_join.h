#pragma once

#include <functional>
#include <map>

#include "trigger/model/block_queue.h"
#include "trigger/model/interim_record.h"
#include "trigger/model/trigger.h"

namespace pluck {

/// Every sample is in one of the packs, or in `missing`, but for those of the `awaited` links. That is null
/// in a final piece.
struct RecordPiece {
  TriggerId id;
  KeptPacks packs;
  std::vector<Gap> missing;
  SharedLinks awaited;
};

/// Makes one piece of those that a trigger's shards give for a fetch.
///
/// Each shard gives one final piece, and the next fetch begins only after the last of them. Before that a
/// shard may give one interim piece. The trigger has one when each of its shards has given either kind (R6).
class PieceJoin {
 public:
  using OnPiece = std::function<void(Trigger&, RecordPiece&&)>;

  explicit PieceJoin(OnPiece on_piece) : on_piece_(std::move(on_piece)) {}

  /// The shard must be in Trigger::unjoined.
  void add(Trigger& trigger, uint32_t shard, RecordPiece&& piece);
  void prefetch_for(const Trigger& trigger) const;

 private:
  uint32_t take_slot();
  void free_slot(uint32_t slot);
  void pass_interim_if_whole(Trigger& trigger);
  SharedLinks both(const SharedLinks& a, const SharedLinks& b);

  OnPiece on_piece_;
  BlockQueue<RecordPiece> slots_;  ///< Each has the final pieces of a trigger so far, as one.
  std::vector<uint32_t> free_slots_;
  std::map<TriggerId, std::map<uint32_t, RecordPiece>> interims_;  ///< By shard, until its final one.
  SharedLinks last_union_;
};

}  // namespace pluck

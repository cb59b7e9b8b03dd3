#include "trigger/sequencer/shards/piece_join.h"

#include "core/limit.h"
#include "trigger/model/prefetch.h"

namespace pluck {
namespace {

constexpr Limit most_idle_slots{"idle slots for pieces", 1U << 14};

void add_to(RecordPiece& whole, RecordPiece&& piece) {
  add_packs(whole.packs, std::move(piece.packs));
  if (piece.missing.empty()) {
    return;
  }
  if (piece.missing.size() > whole.missing.size()) {
    std::swap(piece.missing, whole.missing);
  }
  whole.missing.insert(whole.missing.end(), piece.missing.begin(), piece.missing.end());
}

}  // namespace

void PieceJoin::add(Trigger& trigger, uint32_t shard, RecordPiece&& piece) {
  PLUCK_CHECK(trigger.unjoined.contains(shard));
  if (piece.awaited != nullptr) {
    interims_[trigger.id][shard] = std::move(piece);
    pass_interim_if_whole(trigger);
    return;
  }
  const bool is_first = trigger.unjoined == trigger.shards;
  trigger.unjoined.remove(shard);
  if (const auto found = interims_.find(trigger.id);
      found != interims_.end() && found->second.erase(shard) > 0 && found->second.empty()) {
    interims_.erase(found);
  }
  if (is_first && trigger.unjoined.empty()) {
    on_piece_(trigger, std::move(piece));
    return;
  }
  if (is_first) {
    trigger.join_slot = take_slot();
  }
  RecordPiece& whole = slots_[trigger.join_slot];
  whole.id = trigger.id;
  add_to(whole, std::move(piece));
  if (!trigger.unjoined.empty()) {
    pass_interim_if_whole(trigger);
    return;
  }
  on_piece_(trigger, std::move(whole));
  free_slot(trigger.join_slot);
}

void PieceJoin::prefetch_for(const Trigger& trigger) const {
  if (trigger.unjoined != trigger.shards) {
    prefetch(&slots_[trigger.join_slot]);
  }
}

uint32_t PieceJoin::take_slot() {
  if (free_slots_.empty()) {
    slots_.emplace_back();
    return slots_.size() - 1;
  }
  prefetch(&slots_[free_slots_[free_slots_.size() - std::min(free_slots_.size(), prefetch_distance)]]);
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

void PieceJoin::free_slot(uint32_t slot) {
  slots_[slot].packs.clear();
  slots_[slot].missing = std::vector<Gap>();
  free_slots_.push_back(slot);
  if (free_slots_.size() == slots_.size() && slots_.size() > most_idle_slots()) {
    slots_.clear();
    free_slots_ = std::vector<uint32_t>();
  }
}

void PieceJoin::pass_interim_if_whole(Trigger& trigger) {
  const auto found = interims_.find(trigger.id);
  if (found == interims_.end() || std::ssize(found->second) < trigger.unjoined.size()) {
    return;
  }
  RecordPiece whole =
      trigger.unjoined == trigger.shards ? RecordPiece{trigger.id} : slots_[trigger.join_slot];
  for (auto& [shard, piece] : found->second) {
    whole.awaited = both(whole.awaited, piece.awaited);
    add_to(whole, std::move(piece));
  }
  interims_.erase(found);
  std::erase_if(whole.missing,
                [&](const Gap& gap) { return gap.range.empty() || whole.awaited->contains(gap.link); });
  on_piece_(trigger, std::move(whole));
}

/// Records that await the same object share it in a page, and share jobs after a takeover.
SharedLinks PieceJoin::both(const SharedLinks& a, const SharedLinks& b) {
  if (a == nullptr || a == b) {
    return b;
  }
  RangeSet<LinkId> links = *a;
  links.add(*b);
  if (last_union_ == nullptr || *last_union_ != links) {
    last_union_ = std::make_shared<const RangeSet<LinkId>>(std::move(links));
  }
  return last_union_;
}

}  // namespace pluck

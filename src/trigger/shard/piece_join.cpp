#include "trigger/shard/piece_join.h"

namespace pluck {
namespace {

constexpr size_t most_idle_places = 1U << 14;

void add_to(RecordPiece& whole, RecordPiece&& piece) {
  whole.packs.add(std::move(piece.packs));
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
  trigger.unjoined.remove(shard);
  if (const auto found = interims_.find(trigger.id);
      found != interims_.end() && found->second.erase(shard) > 0 && found->second.empty()) {
    interims_.erase(found);
  }
  if (trigger.shards.size() == 1) {
    on_piece_(trigger, std::move(piece));
    return;
  }
  const auto whole = finals_.try_emplace(trigger.id, trigger.id).first;
  add_to(whole->second, std::move(piece));
  if (!trigger.unjoined.empty()) {
    pass_interim_if_whole(trigger);
    return;
  }
  on_piece_(trigger, std::move(whole->second));
  finals_.erase(whole);
  if (finals_.capacity() > 16 * finals_.size() + most_idle_places) {
    finals_.rehash(0);
  }
}

void PieceJoin::pass_interim_if_whole(Trigger& trigger) {
  const auto found = interims_.find(trigger.id);
  if (found == interims_.end() || std::ssize(found->second) < trigger.unjoined.size()) {
    return;
  }
  const auto finals = finals_.find(trigger.id);
  RecordPiece whole = finals == finals_.end() ? RecordPiece{trigger.id} : finals->second;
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

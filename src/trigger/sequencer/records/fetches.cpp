#include "trigger/sequencer/records/fetches.h"

#include "core/limit.h"

namespace pluck {
namespace {

constexpr Limit most_idle_slots{"idle slots for fetches", 1U << 14};
/// That is 250 kHz.
constexpr Limit many_rows{"rows fetched in the time of a hold", 10'000};
constexpr size_t usual_uses_per_row = 2;
/// They may be laggards, which must not keep the room of a whole batch.
constexpr uint32_t few_rows = 4;

template <class Pieces>
void remove_rows(RowSet rows, Pieces& pieces, auto is_concerned) {
  for (auto& piece : pieces) {
    piece.rows -= is_concerned(piece) ? rows : RowSet();
  }
  std::erase_if(pieces, [](const auto& piece) { return piece.rows.empty(); });
}

}  // namespace

void Fetches::add(Draft&& draft, const RowsByShard& parts, Instant now) {
  if (now >= counted_since_ + longest_hold) {
    counted_since_ = now;
    counted_rows_ = 0;
  }
  counted_rows_ += draft.rows.size();
  if (counted_rows_ > many_rows()) {
    busy_until_ = counted_since_ + 2 * longest_hold;
  }
  Fetch& fetch = fetches_[++last_];
  for (uint32_t shard = 0; shard < parts.size(); ++shard) {
    fetch.open[shard] = parts[shard] & draft.rows.set();
  }
  fetch.found.uses.reserve(usual_uses_per_row * draft.rows.size());
  fetch.draft = std::move(draft);
}

uint64_t Fetches::take(uint32_t shard, PieceBatch&& pieces) {
  uint64_t work = pieces.uses.size();
  auto uses = std::make_move_iterator(pieces.uses.begin());
  auto gaps = pieces.gaps.begin();
  for (PieceBatch::Piece& piece : pieces.pieces) {
    Fetch& fetch = fetches_.at(piece.fetch);
    PLUCK_CHECK((piece.rows - fetch.open[shard]).empty());
    if (!std::exchange(fetch.has_news, true)) {
      with_news_.push_back(piece.fetch);
    }
    const bool is_final = piece.awaited == nullptr;
    if (is_final) {
      fetch.open[shard] -= piece.rows;
      remove_rows(piece.rows, fetch.interim, [shard](const InterimPiece& own) { return own.shard == shard; });
    } else {
      fetch.interim.push_back({shard, piece.rows, std::move(piece.awaited)});
    }
    Findings& found = is_final ? fetch.found : fetch.interim.back().found;
    found.uses.insert(found.uses.end(), uses, uses + piece.uses);
    uses += piece.uses;
    work += Budget::per_trigger + piece.rows.size();
    for (const auto end = gaps + piece.gaps; gaps != end; ++gaps) {
      work += Budget::per_trigger + gaps->missing.size();
      found.add_gaps(gaps->place, std::move(gaps->missing));
    }
  }
  return work;
}

void Fetches::pass_on(Instant now, OnFetched on_fetched, OnInterim on_interim) {
  for (const FetchNumber number : with_news_) {
    Fetch& fetch = fetches_.at(number);
    fetch.has_news = false;
    if (!fetch.interim.empty()) {
      pass_on_interim(fetch, on_interim);
    }
    if (const RowSet open = fetch.open.any(); open.empty()) {
      on_fetched(std::move(fetch.draft), std::move(fetch.found));
      fetches_.erase(number);
    } else if (open != fetch.draft.rows.set() && !std::exchange(fetch.is_holding, true)) {
      holding_.push_back({number, now < busy_until_ ? now + longest_hold : now});
    }
  }
  with_news_.clear();
  while (!holding_.empty() && !fetches_.contains(holding_.front().fetch)) {
    holding_.pop_front();
  }
  if (fetches_.empty() && fetches_.capacity() > most_idle_slots()) {
    fetches_.rehash(0);
  }
}

void Fetches::pass_on_held(Instant now, OnFetched on_fetched) {
  PLUCK_CHECK(with_news_.empty());
  for (; !holding_.empty(); holding_.pop_front()) {
    const auto found = fetches_.find(holding_.front().fetch);
    if (found == fetches_.end()) {
      continue;
    }
    if (now < holding_.front().due) {
      return;
    }
    Fetch& fetch = found->second;
    fetch.is_holding = false;
    const RowSet done = fetch.draft.rows.set() - fetch.open.any();
    on_fetched(fetch.draft.take(done), fetch.found.take(done));
    if (fetch.draft.rows.size() <= few_rows) {
      fetch.found.uses.shrink_to_fit();
    }
  }
}

void Fetches::pass_on_interim(Fetch& fetch, OnInterim on_interim) {
  RowSet due;
  RowsByShard silent = fetch.open;
  for (const InterimPiece& piece : fetch.interim) {
    due |= piece.rows;
    silent[piece.shard] -= piece.rows;
  }
  due -= silent.any();
  const Rows& rows = fetch.draft.rows;
  const auto awaited_by = [&](const TriggerRow& row) {
    SharedLinks all;
    for (const InterimPiece& piece : fetch.interim) {
      all = piece.rows.contains(rows.place_of(row)) ? both(all, piece.awaited) : all;
    }
    return all;
  };
  for (const auto& [awaited, set] : (rows & due).grouped_by(awaited_by)) {
    Findings whole = fetch.found.copy(set);
    for (InterimPiece& piece : fetch.interim) {
      whole.add(piece.found.take(set & piece.rows));
    }
    for (RowGaps& row : whole.gaps) {
      std::erase_if(row.missing,
                    [&](const Gap& gap) { return gap.range.empty() || awaited->contains(gap.link); });
    }
    whole.drop_empty_entries();
    on_interim(fetch.draft, set, std::move(whole), awaited);
  }
  remove_rows(due, fetch.interim, [](const InterimPiece& /*any*/) { return true; });
}

/// Records that await the same object share it in a page, and share jobs after a takeover.
SharedLinks Fetches::both(const SharedLinks& a, const SharedLinks& b) {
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

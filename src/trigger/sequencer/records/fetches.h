#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "trigger/model/planning.h"
#include "trigger/model/unsaved.h"
#include "trigger/sequencer/records/draft.h"

namespace pluck {

/// The drafts whose rows the shards are fetching, and the pieces that have come so far.
///
/// Each shard gives one final piece for each of its rows, and before that it may give one interim piece. A
/// row is done as soon as no shard has it open, whatever the others wait for. It has an interim record when
/// each of its shards has given either kind of piece (R6).
class Fetches {
 public:
  static constexpr Duration longest_hold = 40ms;

  /// The rows' fetch is over. The draft has yet to join what it has found.
  using OnFetched = absl::FunctionRef<void(Draft&&, Findings&&)>;
  /// The findings say nothing of the awaited links. The draft is that of the whole fetch.
  using OnInterim = absl::FunctionRef<void(const Draft&, RowSet, Findings&&, const SharedLinks& awaited)>;

  FetchNumber next_number() const { return last_ + 1; }
  /// It gets that number. `parts` are the rows of its batch that each shard has a part of.
  void add(Draft&& draft, const RowsByShard& parts, Instant now);

  /// Returns the work, in the units of a Budget.
  uint64_t take(uint32_t shard, PieceBatch&& pieces);
  /// Passes on what has come of the pieces since the last call, but for the rows that it holds: those that
  /// are done while others of their fetch are not. They are cheaper in company.
  void pass_on(Instant now, OnFetched on_fetched, OnInterim on_interim);
  /// When the first of those should go on without the others. At high rates they wait for as long as two
  /// groups' jobs usually lie apart, since each part of a batch costs all threads as much as the whole.
  Instant held_rows_due() const { return holding_.empty() ? never : holding_.front().due; }
  /// Those that are due.
  void pass_on_held(Instant now, OnFetched on_fetched);

 private:
  struct InterimPiece {
    uint32_t shard = 0;
    RowSet rows;  ///< Those that have neither their interim record nor the shard's final piece.
    SharedLinks awaited;
    Findings found;
  };
  struct Fetch {
    Draft draft;  ///< As it was before, with the rows that have not left.
    RowsByShard open;
    Findings found;  ///< By the final pieces.
    std::vector<InterimPiece> interim;
    bool has_news = false;
    bool is_holding = false;
  };

  struct Hold {
    FetchNumber fetch;
    Instant due;
  };

  void pass_on_interim(Fetch& fetch, OnInterim on_interim);
  SharedLinks both(const SharedLinks& a, const SharedLinks& b);

  absl::node_hash_map<FetchNumber, Fetch> fetches_;
  FetchNumber last_;
  std::vector<FetchNumber> with_news_;
  std::deque<Hold> holding_;  ///< Some may be over, but not the first.
  Instant counted_since_;
  size_t counted_rows_ = 0;
  Instant busy_until_;
  SharedLinks last_union_;
};

}  // namespace pluck

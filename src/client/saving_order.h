#pragma once

#include <deque>

#include "client/run_watch.h"

namespace pluck {

/// The numbers of one run's records, in the order of saving.
///
/// It reads the run's own pages, from the run's own source, until the run has stopped. It then accounts for
/// every number that those pages did not save, such as a late dump's. So it is done only when each number has
/// been put in order, rejected by the query, or named to `on_lack`.
class SavingOrder {
 public:
  /// Records are saved in the order of these, within one history.
  using Place = std::pair<PageNumber, TriggerId>;
  using OnLack = std::function<void(const Result<>&)>;

  /// The reader must outlive it.
  SavingOrder(Reader& reader, RunWatch watch, RecordQuery query);
  /// Leaves out the records that this head has.
  void skip_to(const Head& head);

  const RunInfo& run() const { return watch_.run(); }
  /// Nothing that is still to be taken comes before it.
  Place next_place() const;
  /// The first numbers that are known to come before `end`.
  std::vector<uint64_t> numbers_before(Place end, size_t most) const;
  void take(size_t count) { known_.erase(known_.begin(), known_.begin() + static_cast<ptrdiff_t>(count)); }
  bool has_numbers() const { return !known_.empty(); }
  /// Only once all numbers are taken. At the log's head it waits a moment, and may find nothing.
  Result<> read_on(const OnLack& on_lack);

  /// Whether the run's own pages are through. Only until then does latest_run() keep up with next_place().
  bool has_ended() const { return awaited_.has_value(); }
  bool is_done() const { return awaited_ && awaited_->empty() && known_.empty(); }
  /// Whether it was left unfinished, since its source will not grow.
  bool is_cut_off() const { return is_cut_off_; }
  /// That the pages so far have started.
  RunNumber latest_run() const { return latest_run_; }

 private:
  Result<> read_pages(const OnLack& on_lack);
  Result<> note(const Page& page);
  Result<> settle_the_rest(const OnLack& on_lack);

  Reader& reader_;
  RunWatch watch_;
  RecordQuery query_;
  PageNumber next_page_;
  RunNumber latest_run_;
  std::deque<Place> known_;
  RangeSet<uint64_t> settled_;  ///< Put in order, rejected or named.
  RangeSet<uint64_t> skipped_;  ///< Not owed, but put in order if a page from `next_page_` on saves them.
  std::optional<RangeSet<uint64_t>> awaited_;  ///< The dumps that are still owed, once nothing else is.
  bool has_read_last_page_ = false;
  bool is_at_head_ = false;
  bool is_cut_off_ = false;
  Instant ask_at_;
};

/// Waits until `ask_at`, and moves that on to when a follower may next ask for the log's head.
void await_turn_to_ask(Reader& reader, Instant& ask_at);

}  // namespace pluck

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "trigger/shard/planning/catch_up_queue.h"
#include "trigger/shard/planning/shared_window.h"

namespace pluck {

/// Owns the planned batches, follows their uses to their ends, and gives each row its piece of a record.
///
/// A row waits for a job only while that lacks a link of its modules. So a job that reports with links
/// missing splits its uses: the rows on other modules leave them.
///
/// A row that lacks only the links of silent nodes gets an interim piece. Those, and the pieces of rows that
/// waited for a retry, are made at a pace. It slackens while new decisions wait for the sequencer, since each
/// record takes some of that thread from all groups.
class Recorder {
 public:
  /// `budget` must outlive it.
  Recorder(const Geometry& detector, size_t groups, Budget& budget);

  /// Its pieces go to `pieces`. `yielded` is the time since the last round that does not count for the pace.
  void begin_round(uint64_t round, Instant now, Duration yielded, PieceBatch& pieces);

  PlannedBatch& add(FetchBatch rows);
  /// For a row that is closed as soon as it is planned.
  void conclude(RowRef row);
  /// Frees what the batch no longer needs, which may be all of it. Call it when its last row is planned.
  void tidy(PlannedBatch& batch);
  /// The row, which may be a window's, has to wait for a retry.
  void note_held_up(RowRef row);
  /// One of the things has ended that held the window's row open.
  void count_down(SharedWindow& window);
  void on_progress(Task& task, Progress& progress);

  /// Releases the uses whose sources have made progress. False if the budget was spent first.
  bool release_uses();
  /// Does what is due of the work that goes at a pace. With no `silent` links there are no interim pieces.
  void catch_up(const SharedLinks& silent);
  /// When one of those two next has work, apart from interim pieces.
  Instant next_due() const;

 private:
  void release(UseRef ref);
  void try_interim(TriggerId id, const SharedLinks& silent);
  bool has_all_but(RowRef row, const SharedLinks& links);
  void list_packs(SharedWindow& window);
  void finish(SharedWindow& window);
  void add_piece(RowRef row, const SharedLinks& awaited);
  /// The row of the last piece needs the source's first packs. Returns whether they are new to this round.
  bool add_use(SampleSource& source, uint32_t packs, uint32_t place);

  Geometry detector_;
  Budget& budget_;
  absl::flat_hash_set<std::unique_ptr<PlannedBatch>> batches_;

  // What is left for when there is time.
  std::deque<UseRef> to_release_;
  PlannedBatch* released_ = nullptr;  ///< The batch of the last use that was.
  std::vector<uint32_t> closed_;      ///< Its rows that this has closed, until all have their pieces.
  size_t concluded_ = 0;              ///< So many of those have.
  CatchUpQueue<std::vector<UseRef>> late_uses_;  ///< Of retries.
  absl::btree_map<TriggerId, RowRef> held_up_;   ///< Until they have an interim piece, or the final one.
  CatchUpQueue<TriggerId> interim_queue_;        ///< Those that are to be tried for one.
  Instant interim_queued_at_;
  /// Held up, but with no use for an interim piece while `parked_for_` are the silent links.
  absl::btree_map<TriggerId, RowRef> parked_;
  SharedLinks parked_for_;
  Duration yielded_{};  ///< By this much the clock of the two queues is behind.

  // The round in hand.
  uint64_t round_ = 0;
  Instant now_;
  PieceBatch* pieces_ = nullptr;
};

}  // namespace pluck

#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "core/lifetime.h"
#include "format/page.h"
#include "trigger/commit/page_encoding.h"
#include "trigger/commit/page_pace.h"
#include "trigger/commit/third_copy_wait.h"
#include "trigger/commit/third_witness.h"
#include "trigger/model/candidate.h"
#include "trigger/model/context.h"
#include "trigger/model/office.h"
#include "trigger/readouts/run_clock.h"

namespace pluck {

/// The leader's end of the run log: entries gather in a draft, the Scribe makes pages of the drafts, those
/// go to two storage nodes, and a swap in etcd commits them.
///
/// One page is written at a time, while the commit of the one before may be under way. The first page of an
/// epoch is an opening page; the second is written only once that is committed, and the log is open only once
/// the second is (T6). With nothing to commit it still writes to etcd, which keeps standbys from taking over
/// and confirms that this node still leads (T1).
///
/// A commit counts for marks, hooks and the log's opening only once ThirdWitness has passed it.
class LogWriter {
 public:
  /// A point that is reached once a page is committed and a swap that began after some moment has succeeded.
  struct Mark {
    PageNumber page;
    uint64_t beat = 0;
    friend bool operator==(const Mark&, const Mark&) = default;
  };
  struct Commit {
    TriggerId last_accepted;
    LogState state;
    PageNumber page;
    Instant since;                         ///< When the page got its first entry.
    std::optional<TriggerId> first_saved;  ///< The lowest that it has a record of, dumps aside.
  };
  struct Hooks {
    std::function<DetectorTime()> detector_now;
    /// The page that accepted the oldest unsaved trigger, if there is one.
    std::function<std::optional<PageNumber>()> oldest_unsaved_page;
    /// PageHeader::ungated, as far as those pages are committed.
    std::function<RangeSet<PageNumber>()> ungated_pages;
    std::function<void(const Commit&)> on_commit;
    /// As in Office.
    std::function<std::vector<Unreached>()> silent_readouts;
    std::function<std::vector<StorageId>()> unheard_storage;
    std::function<std::vector<Arrears>()> arrears;
    /// Sets LogState::recorded and its lags.
    std::function<void(LogState&)> note_recorded;
  };

  LogWriter(const TriggerContext& context, const RunClock& run_clock, const Office& office,
            const PageHeader& head, Hooks hooks);

  bool is_open() const { return witness_.passed() > opening_page_; }
  bool is_deposed() const { return deposed_; }
  /// Whether etcd has not answered for so long that another node may be leading.
  bool is_out_of_touch() const;
  /// Whether etcd and the storage nodes answer, as far as this node can tell.
  bool can_commit() const;
  Instant confirmed_at() const { return confirmed_at_; }
  Epoch epoch() const { return office_.epoch; }
  const std::optional<BlobRef>& head() const { return office_.head; }
  LogPlace committed_place() const { return {epoch(), committed_page_}; }
  const LogState& committed_state() const { return committed_state_; }
  /// Whether the draft may order the deletion of what that page calls archived. It waits a moment from
  /// `since` for a third copy. Without one, the order is only for nodes that have the log's word themselves.
  /// Either way, no two disks take that word with them while a node that has obeyed it is left.
  bool prepare_deletion(PageNumber page, Instant since);
  /// The page that has the next change to the state.
  PageNumber draft_page() const { return draft_page_; }
  /// No entry that is appended from now on is written any sooner.
  Instant next_page_at() const { return last_write_ + pace_.interval(); }
  /// The room that one copy of this leader's written pages takes, roughly.
  uint64_t sealed_bytes() const { return sealed_bytes_; }
  /// The pages before it are committed, and all their triggers and records have been called `saved`.
  PageNumber first_unsettled_page() const;

  /// The state with all that has been appended. Changes to it go into the next page.
  const LogState& state() const { return state_; }
  LogState& change_state();
  /// Counts refusals for the latest run. This alone is not worth a page, which on full disks would use up the
  /// room that is kept for the log. They wait to be settled, and those that were never told then count no
  /// more.
  void count_refusals(uint64_t count);
  /// Those that were counted since the last call. The caller must settle them.
  RefusalCount take_new_refusals() { return {state_.run, std::exchange(new_refusals_, 0)}; }
  void settle_refusals(RefusalCount refusals, bool were_told);
  /// The committed state, but with the refusals that clients have been told by now.
  LogState told_state() const;

  // Each returns the one page that will hold the entries.
  /// A whole new batch.
  PageNumber append(const Rows& batch, BatchDecisions decisions);
  /// For a dump.
  PageNumber append(TriggerId trigger, const Candidate& candidate);
  /// Records. None may have more than max_entry_gaps, and they need not be merged.
  PageNumber append(const Rows& rows, SharedUses uses, std::vector<RowGaps> gaps);
  PageNumber append_interim(const Rows& rows, SharedUses uses, std::vector<RowGaps> gaps,
                            const SharedLinks& awaited);
  PageNumber append(RunEvent event);
  /// The gaps must be merged.
  PageNumber append(DumpSaved dump, std::vector<Gap> missing);
  /// For a record with very many gaps. Each moves max_entry_gaps of the gaps into a GapPart of this number.
  void append_gap_part(TriggerId trigger, uint32_t number, std::vector<Gap>& gaps);
  PageNumber append_with_last_part(const Rows& one, uint32_t number, SharedUses uses,
                                   std::vector<Gap> missing);

  /// Announces the log's end, or marks it as clean if every page that a takeover could start from announces
  /// it. Hosts go down at their own pace, so later pages and leaders repeat that for a while, unless a run is
  /// running.
  void mark_end();

  /// Reached once etcd has confirmed this leader after now.
  Mark after_confirmation();
  /// Reached once, as well, all that has been appended is committed.
  Mark after_commit();
  bool has_reached(Mark mark) const { return witness_.passed() >= mark.page && confirmed_beat_ >= mark.beat; }

  /// For how long the oldest uncommitted entry has waited.
  Duration delay() const;
  /// Whether as much awaits its commit as may be kept in memory.
  bool is_full() const;

  Instant step();

 private:
  struct Sealed {
    PageDraft draft;  ///< Until its turn to be written.
    size_t most_bytes = 0;
    RangeSet<RunNumber> slowed_runs;
    Commit commit;
    std::vector<std::pair<TriggerId, Instant>> arrivals;
    std::vector<SlowCommit> slow_commits;
    Instant written_at;
    std::optional<BlobRef> ref;  ///< Once it is on two storage nodes.
  };

  PageDraft& draft_with_room(size_t bytes);
  PageNumber append_accepted(PageDraft::Acceptances acceptances);
  PageNumber append_records(PageDraft::Records records);
  /// Returns the bytes of the entries.
  size_t make_room_for_lists(const PageDraft::Records& records);
  void add(PageDraft::Records records, bool is_dump = false);
  /// Whether the page is committed, and it or a later one is on three storage nodes, if so many are in
  /// service.
  bool is_on_three_nodes(PageNumber page) const;
  void widen_deletions(Instant now);
  void seal();
  Instant write_next_page(Instant now);
  void store(EncodedPage page, Duration after_last);
  Duration swap_interval() const;
  Instant swap_if_due(Instant now);
  void on_swap(const Office& desired, const Register::Reply& reply);
  void date(Office& desired) const;
  void add_refusals(Office& desired) const;
  const LogState& written_state() const;
  RangeSet<RunNumber> runs_slowed_by(const Sealed& page) const;
  void add_slow_commits(Office& desired) const;
  void note_if_slow(const Sealed& committed);
  void adopt(const Office& office);
  Instant tell_witnessed();
  void announce();
  std::vector<StorageId> firmly_retired(const LogState& state) const;

  TriggerContext context_;
  const RunClock& run_clock_;
  Hooks hooks_;

  LogState state_;
  RefusalCount held_refusals_;
  uint64_t new_refusals_ = 0;
  TriggerId last_accepted_;
  PageDraft draft_;
  size_t draft_bytes_ = 0;  ///< An upper bound.
  Instant draft_since_ = never;
  std::optional<TriggerId> first_saved_;                 ///< As in Commit.
  std::vector<std::pair<TriggerId, Instant>> arrivals_;  ///< Of the draft's first decision, and some others.
  std::vector<SlowCommit> slow_commits_;                 ///< For the draft.
  RangeSet<RunNumber> slowed_runs_;                      ///< Those with triggers in these commits.
  PageNumber draft_page_;
  std::deque<Sealed> uncommitted_;
  size_t uncommitted_bytes_ = 0;  ///< An upper bound.
  uint64_t sealed_bytes_ = 0;

  std::vector<CatalogEntry> catalog_;  ///< For the next page to be written.
  PageNumber opening_page_;
  PageNumber stored_page_;   ///< On two nodes.
  PageNumber written_page_;  ///< The same, unless that page waits for its third copy or a swap.
  PageNumber third_page_;    ///< The last that is on three nodes.
  ThirdCopyWait third_copy_;
  std::set<PageNumber> pages_to_share_;  ///< By BlobStore::share_page().
  Instant next_sharing_{};
  Duration sharing_pause_ = 1s;
  bool writing_ = false;
  PagePace pace_{context_.config};
  Instant last_write_;
  Instant clean_end_lapses_at_ = never;
  PageNumber marked_page_;  ///< By the last mark_end().

  Office office_;  ///< As last known to stand in etcd.
  PageNumber committed_page_;
  LogState committed_state_;
  ThirdWitness witness_{context_.config, context_.notes, committed_page_};
  std::deque<Commit> untold_;
  uint64_t started_beat_;
  uint64_t confirmed_beat_;
  Instant confirmed_at_;
  std::vector<StorageId> firmly_retired_;  ///< As in the last page written.
  uint64_t wanted_beat_ = 0;
  bool swapping_ = false;
  Instant last_swap_;
  bool deposed_ = false;
  Lifetime lifetime_;
};

}  // namespace pluck

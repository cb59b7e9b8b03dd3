#pragma once

#include <deque>
#include <map>

#include "trigger/control/run_control.h"
#include "trigger/model/block_queue.h"
#include "trigger/model/hull.h"
#include "trigger/readouts/readout_watch.h"
#include "trigger/readouts/recorded_times.h"
#include "trigger/sequencer/records/blame.h"
#include "trigger/sequencer/records/fetches.h"
#include "trigger/sequencer/records/pack_mender.h"
#include "trigger/sequencer/records/parked_drafts.h"
#include "trigger/sequencer/shards/shards.h"

namespace pluck {

/// Has ripe rows fetched, logs their Drafts, and says when they may be called `saved`.
///
/// Much may have changed since a piece was fetched, so advance() looks at all of it anew whenever a draft
/// moves on, and last in the step that appends it. The rows that have to wait are split off, and the others
/// pass them. A record cannot be changed once it is appended, so from then on it can only wait for the
/// PackMender. That begins at once and not at the commit, since a stall of etcd may end with another leader,
/// which would have to begin it then.
class RecordStage {
 public:
  /// All that it knows of the side that fetches. It only asks them to plan and to narrow, and for facts.
  struct Sources {
    Shards& shards;
    Needs& needs;
    const ReadoutWatch& readouts;
    const ReadoutPromises& promises;
  };
  /// `broken` has the rows of which a pack is lost.
  using OnSaved = absl::FunctionRef<void(const Rows&, RowSet broken)>;

  RecordStage(const TriggerContext& context, Sources sources, LogWriter& log, RunControl& runs,
              UnsavedTriggers& unsaved, Budget& budget, InterimRecords inherited);

  /// Narrows the claims of the rows that an earlier leader has logged interim records of. Call it for each
  /// inherited batch before the first Keep.
  void inherit_interim(UnsavedBatch& batch);
  /// Draft::packs_since for an earlier leader's packs of a window that began then.
  Instant inherited_packs_since(DetectorTime begin) const;
  /// For a record that an earlier leader has committed. It comes out as the only row of a batch that has
  /// nothing but its number.
  void inherit(PageNumber page, TriggerId id, Instant packs_since, std::vector<PackUse> packs);
  /// For one row, whose samples went with an earlier detector.
  void give_up(const Rows& row, std::vector<Gap> missing);

  /// Their windows have ended.
  void on_ripe(const Rows& rows);
  void on_pieces(uint32_t shard, PieceBatch&& pieces) {
    budget_.spend(fetches_.take(shard, std::move(pieces)));
  }
  /// Call it after on_pieces(), in the same step.
  void pass_on_fetched();
  /// A dump's record is complete, and is being appended.
  void note_recorded(TimeRange window, std::span<const ModuleId> modules) { recorded_.add(window, modules); }
  /// Returns whether the page has records of triggers.
  bool on_commit(PageNumber page);

  // The parts of a step, in their order. Each goes on while the budget lasts.
  void begin_step() { mender_.step(); }
  void pass_on_saved(OnSaved on_saved);
  /// Narrows the claims of committed interim records (R6).
  void narrow_claims();
  Instant end_step();
  /// Call it just before the log's step. Rows that are done before the rest of their fetch go on only for the
  /// next page, so that they do so together and lose no time.
  Instant complete_page();

  /// Whether pass_on_saved() has yet to look at some committed records.
  bool is_behind() const { return committed_ > 0; }
  /// Whether some draft waits for a node, and not for a fetch or the log.
  bool withholds() const { return !waiting_.empty(); }
  /// Those of the committed records that are not called `saved` yet.
  RangeSet<PageNumber> ungated_pages() const;
  /// Has the triggers of the interim records in the page that is being sealed.
  TriggerRange interim_in(PageNumber page) const {
    TriggerRange all;
    for (auto next = to_narrow_.rbegin(); next != to_narrow_.rend() && next->page == page; ++next) {
      all = hull_of(all, {next->rows.front().id, next->rows.back().id + 1});
    }
    return all;
  }
  const ParkedDrafts& parked() const { return parked_; }
  const RecordedTimes& recorded() const { return recorded_; }
  /// Has each record that any leader has called `saved` with a lost pack.
  const DamagedRecords& damaged() const { return log_.committed_state().damaged; }

 private:
  using Awaits = Draft::Awaits;
  struct LoggedInterim {
    PageNumber page;
    Rows rows;
    SharedLinks awaited;
  };

  /// Null unless an earlier leader has logged an interim record of the row, which is not ripe yet.
  SharedLinks inherited_links(const TriggerRow& row) const;
  void on_fetched(Draft&& draft, Findings&& found);
  void on_interim(const Draft& draft, RowSet rows, Findings&& found, const SharedLinks& awaited);
  /// Moves each row of a draft that is not appended to where it waits.
  void advance(Draft&& draft);
  /// The same for a committed one, whose rows may be saved instead.
  void pass(Draft&& draft, OnSaved on_saved);
  PackMender::Verdicts judge(const Draft& draft);

  // Each of these takes the rows out of the draft. They may be none.
  void wait(Draft& draft, RowSet rows, Awaits what);
  void fetch_again(Draft& draft, RowSet rows);
  void fetch_returned(Draft& draft, const Blame& blame);
  /// One that is new gets an interim record, since any earlier one may await further nodes.
  void park(Draft& draft, const Blame& blame);

  void fetch(Draft&& draft);
  void log_interim(const Rows& rows, Findings found, const SharedLinks& awaited);
  void log(Draft&& draft);
  void await_commit(Draft&& draft);
  /// True if it has, and more are left.
  bool append_page_of_gaps();

  TriggerContext context_;
  Sources sources_;
  LogWriter& log_;
  RunControl& runs_;
  UnsavedTriggers& unsaved_;
  Budget& budget_;
  PackMender mender_{context_, log_, budget_};
  Blames blames_{context_.config, log_.state(), sources_.readouts, sources_.promises};
  InterimRecords inherited_;  ///< Until their rows are ripe.

  // Each draft is in one of these five.
  Fetches fetches_;
  std::deque<Draft> waiting_;  ///< For mending or copies. Each round looks at all.
  ParkedDrafts parked_{log_, sources_.readouts, sources_.promises};
  std::deque<Draft> long_;      ///< Of one row each, with more gaps than an entry may list.
  BlockQueue<Draft> appended_;  ///< In the log's order.

  Instant held_until_ = never;  ///< For the rows that `fetches_` holds.
  size_t committed_ = 0;        ///< So many of the first in `appended_`.
  PageNumber committed_page_;
  std::map<PageNumber, size_t> left_in_page_;
  std::deque<LoggedInterim> to_narrow_;
  Instant round_began_{};
  size_t left_in_round_ = 0;
  size_t next_uncommitted_ = SIZE_MAX;  ///< The round's place in `appended_`.
  bool mends_uncommitted_ = false;
  uint32_t gap_parts_ = 0;  ///< Of the first in `long_`.
  LogWriter::Mark next_gap_page_at_;

  RecordedTimes recorded_;
  Instant next_warning_{};
};

}  // namespace pluck

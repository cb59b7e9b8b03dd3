#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "trigger/control/run_control.h"
#include "trigger/model/trigger_table.h"
#include "trigger/readouts/readout_watch.h"
#include "trigger/readouts/recorded_times.h"
#include "trigger/sequencer/records/draft.h"
#include "trigger/sequencer/records/pack_mender.h"
#include "trigger/sequencer/records/parked_drafts.h"
#include "trigger/sequencer/shards/shards.h"

namespace pluck {

/// Joins each trigger's pieces into a Draft, logs it, and says when it may be called `saved`.
///
/// Much may have changed since a piece was fetched, so awaits() looks at all of it anew whenever a draft
/// moves on, and last in the step that appends it. Others pass a draft that waits. A record cannot be changed
/// once it is appended, so from then on it can only wait for the PackMender. That begins at once and not at
/// the commit, since a stall of etcd may end with another leader, which would have to begin it then.
class RecordStage {
 public:
  /// All that it knows of the side that fetches. It only asks them to plan and to narrow, and for facts.
  struct Sources {
    Shards& shards;
    Needs& needs;
    const ReadoutWatch& readouts;
    const ReadoutPromises& promises;
  };
  struct Passed {
    TriggerId id;
    bool is_whole = true;  ///< False if a pack is lost.
  };

  RecordStage(const TriggerContext& context, Sources sources, LogWriter& log, RunControl& runs,
              TriggerTable& unsaved, Budget& budget, InterimRecords inherited);

  /// Null unless an earlier leader has logged an interim record of the trigger. Only these links are fetched.
  SharedLinks awaited_links(TriggerId id) const;
  /// Call it for each such trigger before the first Keep.
  void note_inherited_interim(const Trigger& trigger);
  /// Trigger::packs_since for an earlier leader's packs of a window that began then.
  Instant inherited_packs_since(DetectorTime begin) const;
  /// For a record that an earlier leader has committed.
  void inherit(PageNumber page, TriggerId id, Instant packs_since, RecordPacks packs);
  /// For a trigger whose samples went with an earlier detector.
  void give_up(TriggerId id, std::vector<Gap> missing) { log({.id = id, .missing = std::move(missing)}); }

  /// The piece is of all its shards.
  void on_piece(Trigger& trigger, RecordPiece&& piece);
  /// Its record is complete, and is being appended.
  void note_recorded(const Trigger& trigger);
  void on_commit(const LogWriter::Commit& commit);

  // The parts of a step, in their order. Each goes on while the budget lasts.
  void begin_step() { mender_.step(); }
  /// The next trigger that is saved, if there is one for now.
  std::optional<Passed> take_saved();
  /// Narrows the claims of committed interim records (R6).
  void narrow_claims();
  Instant end_step();

  /// Whether take_saved() has yet to look at some committed records.
  bool is_behind() const { return committed_ > 0; }
  /// Whether some draft waits for a node, and not for a fetch or the log.
  bool withholds() const { return !waiting_.empty(); }
  /// Those of the committed records that are not called `saved` yet.
  RangeSet<PageNumber> ungated_pages() const;
  const ParkedDrafts& parked() const { return parked_; }
  const RecordedTimes& recorded() const { return recorded_; }
  /// Has each record that any leader has called `saved` with a lost pack.
  const DamagedRecords& damaged() const { return log_.committed_state().damaged; }

 private:
  using Awaits = Draft::Awaits;

  Awaits awaits(Draft& draft);
  /// Moves the draft to where it waits, unless it is saved.
  std::optional<Passed> advance(Draft& draft);
  PackMender::Verdict judge(const Draft& draft);
  /// The nodes of the unreachable samples, if `is_wanted` holds for a link of theirs among those.
  std::set<uint32_t> nodes_blamed(const std::vector<Gap>& missing,
                                  absl::FunctionRef<bool(uint32_t node, LinkId link)> is_wanted) const;
  std::set<uint32_t> nodes_back(const std::vector<Gap>& missing) const;
  std::set<uint32_t> nodes_that_owe(TriggerId id, const std::vector<Gap>& missing) const;
  SharedLinks links_of(const std::set<uint32_t>& nodes);
  void fetch(Draft&& draft);
  /// One that is new gets an interim record, since any earlier one may await further nodes.
  void park(Draft&& draft, bool is_new);
  void log_interim(const Trigger& trigger, const KeptPacks& packs, std::vector<Gap> missing,
                   const SharedLinks& awaited);
  void log(Draft&& draft);
  void await_commit(Draft&& draft);
  /// True if it has, and more are left.
  bool append_page_of_gaps();

  TriggerContext context_;
  Sources sources_;
  LogWriter& log_;
  RunControl& runs_;
  TriggerTable& unsaved_;
  Budget& budget_;
  TriggerId inherited_through_ = trigger_id(log_.state().run, log_.state().counts.accepted);
  PackMender mender_{context_, log_, budget_};

  // Each draft is in one of these five.
  absl::flat_hash_map<TriggerId, Draft> fetching_;
  std::deque<Draft> waiting_;  ///< For a node's word, mending or copies. Each round looks at all.
  ParkedDrafts parked_{log_, sources_.readouts, sources_.promises};
  std::deque<Draft> long_;      ///< With more gaps than one entry may list.
  BlockQueue<Draft> appended_;  ///< In the log's order.

  size_t committed_ = 0;  ///< So many of the first in `appended_`.
  std::map<PageNumber, size_t> left_in_page_;
  std::deque<std::pair<TriggerId, SharedLinks>> to_narrow_;
  Instant round_began_{};
  size_t left_in_round_ = 0;
  size_t next_uncommitted_ = SIZE_MAX;  ///< The round's place in `appended_`.
  bool mends_uncommitted_ = false;
  uint32_t gap_parts_ = 0;  ///< Of the first in `long_`.
  LogWriter::Mark next_gap_page_at_;

  RecordedTimes recorded_;
  /// Triggers share jobs if they want the same object's links.
  std::map<std::set<uint32_t>, SharedLinks> links_by_nodes_;
  Instant next_warning_{};
};

}  // namespace pluck

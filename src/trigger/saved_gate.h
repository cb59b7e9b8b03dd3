#pragma once

#include <deque>
#include <map>
#include <optional>

#include "trigger/pack_mender.h"
#include "trigger/trigger.h"

namespace pluck {

/// Says when a trigger whose record is in the log may be called `saved`: the record is committed, and none of
/// its packs is known to lack a copy (B2).
///
/// A record cannot be changed once it is appended, so one whose packs come into doubt waits for the
/// PackMender, and the others pass it. The mending begins at once and not at the commit, since a stall of
/// etcd may end with another leader, which would have to begin it then.
///
/// The wait ends without two copies only if a pack is lost. The record's gaps do not show that, so it then
/// waits until the log's state does, and no later leader calls it complete.
class SavedGate {
 public:
  struct Passed {
    TriggerId id;
    bool is_whole = true;  ///< False if a pack is lost.
  };

  SavedGate(const TriggerContext& context, LogWriter& log, PackMender& mender, Budget& budget)
      : world_(context.world), blobs_(context.blobs), log_(log), mender_(mender), budget_(budget) {}

  void on_appended(const Trigger& trigger, RecordPacks packs);
  /// Records are committed in the order in which they were appended.
  void on_committed(PageNumber page, std::span<const TriggerId> triggers);
  /// For a record that an earlier leader has committed.
  void inherit(PageNumber page, TriggerId id, Instant packs_since, RecordPacks packs);
  /// Those of the committed records that have yet to pass.
  RangeSet<PageNumber> pages() const;
  /// Has each record that has passed any leader's gate with a lost pack.
  const DamagedRecords& damaged() const { return log_.committed_state().damaged; }
  bool withholds() const { return !withheld_.empty(); }

  /// The next trigger that is saved. Nothing if there is none for now, or the budget is spent.
  std::optional<Passed> take();
  /// Whether take() has yet to look at some committed records.
  bool is_behind() const { return committed_ > 0; }
  /// Has the packs of uncommitted records mended. Returns when to call it and take() again.
  Instant step();

 private:
  struct Record {
    TriggerId id;
    Instant packs_since;
    KeptPacks packs;
    PageNumber page{};  ///< Once it is committed.
  };

  PackMender::Verdict judge(const Record& record);
  /// Has the log note that the record has a lost pack. True once that is committed.
  bool log_loss(TriggerId id);
  /// Passes it, or withholds it.
  std::optional<Passed> try_to_pass(Record& record);

  World& world_;
  const BlobStore& blobs_;
  LogWriter& log_;
  PackMender& mender_;
  Budget& budget_;
  std::deque<Record> appended_;
  size_t committed_ = 0;  ///< So many of the first of those.
  std::deque<Record> withheld_;
  std::map<PageNumber, size_t> left_in_page_;
  Instant next_warning_{};

  // A round looks once at each record that waits.
  Instant round_began_{};
  size_t withheld_left_ = 0;
  size_t next_uncommitted_ = SIZE_MAX;  ///< A place in `appended_`.
  bool has_pending_ = false;            ///< Among the uncommitted ones.
};

}  // namespace pluck

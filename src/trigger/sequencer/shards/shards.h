#pragma once

#include <deque>
#include <functional>

#include "core/groups.h"
#include "core/lifetime.h"
#include "trigger/commit/log_writer.h"
#include "trigger/model/shard_layout.h"
#include "trigger/model/unsaved.h"
#include "trigger/readouts/readout_watch.h"
#include "trigger/readouts/recorded_times.h"
#include "trigger/sequencer/shards/left_packs.h"
#include "trigger/sequencer/shards/sharing_watch.h"
#include "trigger/sequencer/stage_meter.h"

namespace pluck {

class ShardSeat;

/// The sequencer's end of its shards. It deals the rows out to them, gathers their orders, and
/// passes on what they report. Its answers are as of the last reports, and never wait for a shard.
class Shards {
 public:
  /// The parts of the leader that the reports are for, or that the orders tell of.
  struct Parts {
    LogWriter& log;
    ReadoutWatch& readouts;
    LeftPacks& left_packs;
    StageMeter& stages;
  };
  struct Hooks {
    std::function<void(uint32_t shard, PieceBatch&&)> on_pieces;
    /// The shard's nodes keep their samples. Some may be saved by now.
    std::function<void(uint32_t shard, NamedRows)> on_secured;
    std::function<void(uint64_t room_taken)> on_stored;
  };
  /// The unsaved triggers need at most `audited + charged_since` samples, over all modules. Only an audit
  /// lowers that, so a late shard may cost a trigger its admission, but never its samples.
  struct SizeBound {
    int64_t audited = 0;
    int64_t charged_since = 0;
  };

  Shards(const TriggerContext& context, Parts parts, Hooks hooks);
  Shards(const Shards&) = delete;
  Shards& operator=(const Shards&) = delete;
  ~Shards();

  // As in ClaimBook. The first sets the batch's `parts` and `unsecured`.
  void claim(UnsavedBatch& batch);
  void narrow(const UnsavedBatch& batch, RowSet rows, const SharedLinks& awaited);
  void release(const UnsavedBatch& batch, RowSet rows);
  /// Hooks::on_pieces is called for them later. Returns Draft::packs_since.
  Instant plan(const FetchOrder& order, const RowsByShard& parts);
  /// As in LagWatch.
  void note_behind(const RangeSet<LinkId>& links);

  /// No later trigger shares what has been planned so far.
  void forget_all() { forget_all(false); }
  /// The same, in the groups that may have some of it on a storage node that is in doubt.
  void forget_doubted();
  /// Keeps a module over its share while its triggers are refused for that.
  void note_refused(const ModuleList& modules, SampleRange samples);
  void waive_shares(bool is_waived);
  void note_wide_flood(bool is_on) { is_wide_flood_ = is_on; }
  void note_room(bool is_short) { is_room_short_ = is_short; }
  /// No decision waits for the sequencer now. While some do for long, the shards hold their backlogs back.
  void note_intake_clear(Instant now) { intake_clear_at_ = now; }
  bool is_room_short() const { return is_room_short_; }

  /// Goes on while the budget lasts.
  void take_reports(Budget& budget);
  /// Sends the orders that are due, and runs a shard that is inline. Returns when that is next due.
  Instant send_orders(const RecordedTimes& recorded);
  Instant orders_due() const;

  /// Whether a shard has long owed a report. The leader must then fall silent, as if it hung as a whole.
  bool is_any_hung() const;
  /// Whether all shards are behind, so that new triggers should wait where the Throttle sees them.
  bool is_full() const;
  /// For how long the group's shard has been behind while others were not. Its orders queue meanwhile.
  Duration lag_of(uint32_t group) const;
  SizeBound size_bound() const;
  const ReadoutGroups& groups() const { return groups_; }
  std::span<const ByClass<JobBacklog>> backlogs() const { return backlogs_; }
  uint64_t backlog_bytes() const;
  bool is_over_share(ModuleId module) const { return is_over_share_[module.value]; }
  /// Whether one of its nodes is, as in ClaimBook.
  bool is_overfull(ModuleId module) const { return is_overfull_[module.value]; }
  bool is_any_overfull() const { return is_any_overfull_; }
  /// As in SharingWatch, for the shard that has had most.
  size_t recent_doubts() const;
  CoarseHistogram round_times() const;
  /// The names of the readout nodes whose last answers came through a builder.
  std::vector<std::string_view> reached_by_detour() const;

 private:
  struct Line {
    ShardSeat& seat;
    SharingWatch sharing;
    ShardOrders orders;  ///< The next.
    Instant sent_at;
    uint64_t work = 0;  ///< This and the next are as in ShardOrders.
    int64_t charged = 0;
    Instant audit_asked_at;
    Silence audit_silence;  ///< Since the shard last reported, while it owes an audit.

    Instant behind_since = never;  ///< While others were not.

    // As last reported.
    uint64_t work_done = 0;
    bool is_full = false;
    ShardAudit audit;

    Instant orders_due() const;
    bool is_behind() const;
  };

  void forget_all(bool is_for_doubt);
  void take(uint32_t shard, ShardReport& report, Budget& budget);
  void take(Line& line, ShardAudit audit);
  void confirm_rank(Line& line);
  void renew_facts(const RecordedTimes& recorded, bool is_review);
  void send(Line& line, Instant now);
  void note_lags(Instant now);

  TriggerContext context_;
  Parts parts_;
  Hooks hooks_;
  const ShardLayout& layout_;
  ReadoutGroups groups_;
  std::vector<Line> lines_;
  uint32_t last_taken_ = 0;  ///< The shard whose report was.

  TriggerId numbered_;
  std::optional<TimeRange> new_window_;  ///< The last one claimed since the facts were renewed.
  Duration window_lead_{};               ///< Of its middle, over the time of its claim.
  bool is_room_short_ = false;
  bool is_wide_flood_ = false;
  Instant intake_clear_at_ = never;
  std::shared_ptr<const ShardFacts> facts_;
  Instant doubt_in_facts_;

  std::vector<ByClass<JobBacklog>> backlogs_;  ///< By group.
  std::vector<bool> is_over_share_;
  std::vector<bool> is_overfull_;
  bool is_any_overfull_ = false;
  Lifetime lifetime_;
};

}  // namespace pluck

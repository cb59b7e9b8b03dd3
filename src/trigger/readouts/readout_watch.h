#pragma once

#include <vector>

#include "core/silence.h"
#include "trigger/model/context.h"
#include "trigger/model/keep_turns.h"
#include "trigger/model/readout_review.h"
#include "trigger/readouts/detector_clock.h"
#include "trigger/readouts/module_watch.h"

namespace pluck {

/// The leader's view of all readout nodes. It has the shards send each in turn a Keep, and learns from the
/// answers what time it is, which nodes are silent, and how their links are. None of its work grows with the
/// trigger rate.
class ReadoutWatch {
 public:
  /// `silent_before` is what the last leader said of the nodes, as in Office.
  ReadoutWatch(const TriggerContext& context, std::span<const Unreached> silent_before);
  ReadoutWatch(const ReadoutWatch&) = delete;
  ReadoutWatch& operator=(const ReadoutWatch&) = delete;

  DetectorTime detector_now() const { return clock_.now(); }
  /// Whether that comes from the readout nodes yet, and not from this host's clock.
  bool knows_time() const { return clock_.is_measured(); }
  /// Whether decisions should wait for a node's first answer, since this host's clock may be far from that
  /// node's.
  bool awaits_clocks() const { return awaits_clocks_; }
  const ModuleWatch& modules() const { return modules_; }
  ModuleWatch& modules() { return modules_; }
  /// Whether the node has been silent for so long that records no longer wait for it. That ends with its
  /// first answer.
  bool is_given_up(uint32_t readout) const;
  /// The same, or it has failed to deliver for as long. That ends before it acknowledges another claim.
  bool is_unreachable(uint32_t readout) const {
    return is_given_up(readout) || readouts_[readout].work.is_given_up;
  }
  /// For Office::silent_readouts.
  std::vector<Unreached> silent_nodes() const;
  RangeSet<LinkId> links_of(absl::FunctionRef<bool(uint32_t readout)> is_wanted) const;
  /// The nodes that answer the leader, but that no builder reaches.
  std::vector<uint32_t> cut_off() const;
  /// Those that take connections, but whose samples do not arrive.
  std::vector<uint32_t> failing() const;

  /// True once, shortly before some links use timestamps again. What was fetched so far must not be shared
  /// from then on.
  bool take_reuse();

  /// The leader before this one had logged what it knew until then, and these arrears, which are ascending.
  void take_over(Instant led_until, std::span<const Arrears> arrears);
  /// Of all nodes, ascending.
  /// Whether one of these modules had a node that was silent under the last leader.
  bool was_any_silent(std::span<const ModuleId> modules) const {
    return std::ranges::any_of(modules, [this](ModuleId module) { return was_silent_[module.value]; });
  }
  std::vector<Arrears> arrears() const;
  void on_answer(ReadoutAnswer answer);
  /// A leader that cannot commit gives no node up: it gains nothing by that, and may be the one cut off.
  /// `windows` are as in KeepTurns.
  Instant step(const RangeSet<LinkId>& excluded, bool can_commit, int64_t windows);
  /// For the shards, if the last step has made one.
  std::shared_ptr<const ReadoutReview> take_review() { return std::move(review_); }

 private:
  struct Poll {
    Silence silence;
    bool is_due = true;
    Instant cut_off_since = never;
    Instant mute_since = never;  ///< Silent, though some builder has a connection to it.
    Duration silent_before{};    ///< For earlier leaders, unless it has answered this one.
    Duration waited{};           ///< The part of its silence in which this leader was not alone.
    bool holds_up = false;       ///< Whether its links are in silent_links().
  };

  void review(const RangeSet<LinkId>& excluded, int64_t windows);
  void write_review(Instant now, int64_t windows);
  void take_turns(Duration elapsed, int64_t windows);
  void restart_silences(Instant now);
  void review_silences(Instant now, Duration elapsed);
  void review_hold_ups();
  std::vector<uint32_t> nodes_where(absl::FunctionRef<bool(uint32_t readout)> is_wanted) const;
  Duration silent_for(uint32_t readout, Instant now) const;
  void review_cut_off(uint32_t readout, Instant now);
  bool was_out_before(uint32_t readout, Instant now) const;

  TriggerContext context_;
  std::span<const Node> nodes_;
  KeepTurns turns_;
  std::vector<Poll> polls_;
  std::vector<ReadoutState> readouts_;
  std::vector<bool> was_silent_ = std::vector<bool>(context_.config.detector.modules);  ///< By module.
  DetectorClock clock_;
  ModuleWatch modules_;
  RangeSet<LinkId> unreachable_;
  /// The links of the nodes that hold records up for long, or null: those that are silent or failing, that no
  /// builder reaches, or that have a link that is long awaited. It is the same object for as long as they are
  /// the same.
  SharedLinks silent_links_;
  std::shared_ptr<const ReadoutReview> review_;
  bool has_taken_over_ = false;
  bool awaits_clocks_ = true;
  Instant reuse_at_ = never;
  Instant last_review_;
  Instant alone_at_;  ///< When it last heard from no builder, or could not commit.
};

}  // namespace pluck

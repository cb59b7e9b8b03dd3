#pragma once

#include <vector>

#include "core/silence.h"
#include "trigger/peers/detector_clock.h"
#include "trigger/peers/keep_turns.h"
#include "trigger/peers/module_watch.h"
#include "trigger/peers/readout_routes.h"

namespace pluck {

/// The leader's dealings with the readout nodes. It sends each in turn a Keep from the ClaimBook, and learns
/// from the answers what time it is, which nodes are silent, and how their links are.
class ReadoutWatch {
 public:
  /// `silent_before` is what the last leader said of the nodes, as in Office.
  ReadoutWatch(const TriggerContext& context, Epoch epoch, ClaimBook& claims,
               std::span<const Unreached> silent_before);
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
  /// The links of nodes that have been silent for so long that records no longer wait for them.
  const RangeSet<LinkId>& unreachable() const { return unreachable_; }
  /// Whether the node is one of those. That ends with its first answer.
  bool is_given_up(uint32_t readout) const;
  /// The links of the nodes that hold records up for long, or null: those that are silent, that no builder
  /// reaches, or that have a link that is long awaited. It is the same object for as long as they are the
  /// same.
  const SharedLinks& silent_links() const { return silent_links_; }
  /// For Office::silent_readouts.
  std::vector<Unreached> silent_nodes() const;
  RangeSet<LinkId> links_of(absl::FunctionRef<bool(uint32_t readout)> is_wanted) const;
  std::vector<std::string_view> reached_by_detour() const { return routes_.reached_by_detour(); }
  /// The nodes that answer the leader, but that no builder reaches.
  std::vector<uint32_t> cut_off() const;

  /// True once, shortly before some links use timestamps again. What was fetched so far must not be shared
  /// from then on.
  bool take_reuse();
  void note_recorded(const Recorded& recorded) { routes_.note_recorded(recorded); }
  void note_recorded_ends(std::vector<DetectorTime> ends) { routes_.note_recorded_ends(std::move(ends)); }

  /// The leader before this one had logged what it knew until then, and these arrears, which are ascending.
  void take_over(Instant led_until, std::span<const Arrears> arrears);
  /// Of all nodes, ascending.
  std::vector<Arrears> arrears() const;
  void on_kept(uint32_t readout, Kept kept, bool came_via_builder = false);
  void on_open(uint32_t readout) { polls_[readout].is_due = true; }
  void on_close(uint32_t readout) { routes_.on_close(readout); }
  /// A leader that cannot commit gives no node up: it gains nothing by that, and may be the one cut off.
  Instant step(const RangeSet<LinkId>& excluded, bool can_commit);

 private:
  struct Poll {
    Silence silence;
    bool is_due = true;
    Instant cut_off_since = never;
    Duration silent_before{};  ///< For earlier leaders, unless it has answered this one.
    Duration waited{};         ///< The part of its silence in which this leader was not alone.
    bool holds_up = false;     ///< Whether its links are in silent_links().
  };

  void review(const RangeSet<LinkId>& excluded);
  SampleRange recent_frames() const;
  void send_keeps(Instant now);
  void take_turns(Duration elapsed);
  void restart_silences(Instant now);
  void review_silences(Instant now, Duration elapsed);
  void review_hold_ups();
  Duration silent_for(uint32_t readout, Instant now) const;
  void review_cut_off(uint32_t readout, Instant now);
  bool was_out_before(uint32_t readout, Instant now) const;

  TriggerContext context_;
  std::span<const Node> nodes_;
  Epoch epoch_;
  ClaimBook& claims_;
  KeepTurns turns_;
  std::vector<Poll> polls_;
  uint32_t first_polled_ = 0;  ///< The node at which the next review begins to send Keeps.
  std::vector<ReadoutState> readouts_;
  ReadoutRoutes routes_;
  DetectorClock clock_;
  ModuleWatch modules_;
  RangeSet<LinkId> unreachable_;
  SharedLinks silent_links_;
  bool has_taken_over_ = false;
  bool awaits_clocks_ = true;
  Instant reuse_at_ = never;
  Instant last_review_;
  Instant alone_at_;  ///< When it last heard from no builder, or could not commit.
};

}  // namespace pluck

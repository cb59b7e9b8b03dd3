#pragma once

#include <deque>

#include "trigger/shard/claims/keeper.h"
#include "trigger/shard/planning/fetch_sorter.h"
#include "trigger/shard/planning/planning_desk.h"

namespace pluck {

/// The leader's work for one block of the detector, for the length of one epoch:
///
///     ShardOrders -> Keeper -> (readout nodes)
///                 -> PlanningDesk -> Dispatcher -> (builders) -> PlanningDesk -> ShardReport
///
/// It shares nothing with the sequencer or with other shards that either can change. It logs nothing and
/// tells no client anything, so it needs no recovery.
class Shard : public Machine {
 public:
  /// Its owner dials the readout nodes, and keeps `builders` up to date.
  Shard(World& world, const Config& config, BuilderWatch& builders, const ShardBlock& block, Epoch epoch);

  void on_orders(ShardOrders orders) { orders_.push_back(std::move(orders)); }
  /// Nothing unless there is news.
  std::optional<ShardReport> take_report();

  void on_open(Peer peer) override;
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  void take_orders();
  void from_builder(JobDone done);
  void from_builder(KeptVia via) { keeper_.on_kept(via.readout, std::move(via.kept), true, report_); }
  void complete(Job& job) const;

  World& world_;
  const ShardBlock& block_;
  std::span<const Node> readouts_;
  std::span<const Node> builders_;
  Epoch epoch_;
  Budget budget_;  ///< Of the loop in hand.
  std::deque<ShardOrders> orders_;
  std::shared_ptr<const ShardFacts> facts_;
  std::shared_ptr<const ReadoutReview> review_;
  Keeper keeper_;
  Dispatcher dispatcher_;
  FetchSorter sorter_;
  PlanningDesk planner_;

  ShardReport report_;  ///< The next one. Its `is_full` is still that of the last.
  uint64_t reported_backlog_ = 0;
};

}  // namespace pluck

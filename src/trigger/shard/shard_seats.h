#pragma once

#include <atomic>
#include <deque>

#include "trigger/model/step_meter.h"
#include "trigger/model/thread_meter.h"
#include "trigger/shard/shard.h"

namespace pluck {

/// Where the shards of one block run, epoch after epoch: on a thread with connections of its own, or inline,
/// on the node's thread and connections. So a successor can connect before it leads, and a deposed leader
/// waits for no thread.
class ShardSeat final : public Machine {
 public:
  /// It is inline if `branch` is null.
  ShardSeat(World& world, const Config& config, BuilderWatch& builders, const ShardBlock& block,
            std::unique_ptr<Branch> branch, StepMeter::ProcessorTime processor_time);
  ~ShardSeat() override;

  // For the node's thread.
  bool is_inline() const { return branch_ == nullptr; }
  /// Opens the connections that a shard needs, and says whether they were ready at the last call.
  bool connect();
  void begin(Epoch epoch);
  void end();
  void send(ShardOrders orders);
  bool has_report() const { return !reports_.empty(); }
  std::optional<ShardReport> take_report();
  /// As in StepMeter, when the last report was made.
  Forbearance forbearance() const { return forbearance_; }
  /// Of its own thread, if it has one.
  ThreadMeter& meter() { return meter_; }

  // For the seat's thread.
  void on_open(Peer peer) override;
  void on_close(Peer peer) override;
  bool on_message(Peer peer, const Message& message) override;
  Instant step() override;

 private:
  void run_in_seat(Branch::Work work);
  std::optional<uint32_t> watched_builder(Peer peer) const;

  const Config& config_;
  const ShardBlock& block_;
  std::unique_ptr<Branch> branch_;
  std::atomic<bool> is_connected_ = false;

  // Of the node's thread.
  std::optional<Epoch> epoch_;
  std::deque<ShardReport> reports_;
  Forbearance forbearance_;

  // Of the seat's thread.
  World& world_;
  StepMeter::ProcessorTime processor_time_;
  ThreadMeter meter_{processor_time_};
  std::optional<StepMeter> step_meter_;
  std::optional<BuilderWatch> own_builders_;
  BuilderWatch* builders_;  ///< Null until a thread has connected.
  std::unique_ptr<Shard> shard_;
  Instant next_report_;
  Epoch shards_epoch_;
};

/// A trigger node's seats. Either each has a thread, or there is one, which is inline.
class ShardSeats {
 public:
  ShardSeats(World& world, const Config& config, BuilderWatch& builders, uint32_t most_threads,
             const StepMeter::ProcessorTime& processor_time);

  const ShardLayout& layout() const { return layout_; }
  ShardSeat& operator[](uint32_t shard) { return seats_[shard]; }
  /// As in ShardSeat.
  bool connect();
  /// The longest of that and the seats' own.
  Forbearance forbearance(Forbearance nodes, Instant now) const;

  // For the node's own connections to readout nodes and builders.
  void on_open(Peer peer);
  void on_close(Peer peer);
  bool on_message(Peer peer, const Message& message);

 private:
  ShardLayout layout_;
  std::deque<ShardSeat> seats_;
};

}  // namespace pluck

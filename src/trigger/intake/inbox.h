#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "core/histogram.h"
#include "format/trigger_messages.h"
#include "net/world.h"
#include "trigger/budget.h"
#include "trigger/intake/candidate.h"

namespace pluck {

/// Clients' batches and commands, in the order in which they came.
///
/// Until this is full, the leader reads its sockets as fast as they fill, so a backlog forms here, where
/// admission sees its age, and not unseen in the network. Large batches are decoded on other threads
/// meanwhile, which leaves the sequencing thread only what depends on order.
class Inbox {
 public:
  struct Hooks {
    std::function<std::shared_ptr<const RunSettings>()> settings;
    /// Gets nothing for a malformed batch. It takes candidates from the given place on, and returns the place
    /// to go on from, if it has left any.
    std::function<std::optional<size_t>(Peer, std::optional<std::vector<Candidate>>&, size_t)> on_batch;
    std::function<void(Peer, const Command&)> on_command;
  };

  Inbox(World& world, const Config& config, const Budget& budget, Hooks hooks);

  /// Takes a Submit or a Command. False if it is malformed.
  bool add(Peer peer, const Message& message);
  /// Passes on a millisecond's worth or so, while the budget lasts. True if more is ready.
  bool step();

  /// For how long the oldest item has waited.
  Duration delay() const { return items_.empty() ? 0ns : world_.now() - items_.front()->arrived; }
  /// Whether triggers should be refused, to empty it before it runs out of room.
  bool is_crowded() const;
  /// How long the items that have left spent here.
  const CoarseHistogram& stays() const { return stays_; }

 private:
  struct Item {
    Peer peer;
    Instant arrived;
    Bytes body;
    std::optional<Command> command;
    std::shared_ptr<const RunSettings> settings;  ///< Those that it is decoded for.
    std::optional<std::vector<Candidate>> candidates;
    size_t passed = 0;                     ///< How many of them have been passed on.
    std::atomic<bool> is_decoded = false;  ///< Until then `candidates` belongs to the other thread.
  };

  void decode_ahead();
  bool pass_on();
  /// False if some of the item is left.
  bool pass_on(Item& item);

  World& world_;
  const Config& config_;
  const Budget& budget_;
  Hooks hooks_;
  std::deque<std::shared_ptr<Item>> items_;
  size_t started_ = 0;  ///< This many of the first items are decoded or being decoded.
  size_t started_bytes_ = 0;
  size_t bytes_ = 0;
  CoarseHistogram stays_;
};

}  // namespace pluck

#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <memory>

#include "core/histogram.h"
#include "format/trigger_messages.h"
#include "net/world.h"
#include "trigger/model/budget.h"
#include "trigger/model/inbox_item.h"

namespace pluck {

/// Clients' batches and commands, with a queue for each session.
///
/// Until this is full, the leader reads its sockets as fast as they fill, so a backlog forms here, where the
/// Throttle sees its age, and not unseen in the network. What no Porter has decoded is decoded on other
/// threads meanwhile, which leaves the sequencing thread only what depends on order.
///
/// The sessions that have something waiting get equal parts of the thread: the next turn goes to the one that
/// has spent least of the budget, and an idle one saves nothing up. So one that asks little waits for no
/// other's backlog.
class Inbox {
 public:
  /// How far behind the leader is with one session.
  struct Backlog {
    Duration delay{};  ///< For how long its oldest item has waited for a leader that was not held up.
    /// Whether the inbox is running out of room, and this session has a large part of it.
    bool crowds = false;
  };

  struct Hooks {
    std::function<std::shared_ptr<const RunSettings>()> settings;
    /// Whether the session's items must wait for now.
    std::function<bool(Peer)> holds;
    /// Takes candidates from the given place on, and returns the place to go on from.
    std::function<size_t(Peer, std::span<Candidate>, size_t, Backlog)> on_batch;
    std::function<void(Peer, const Excess&)> on_excess;
    std::function<void(Peer, const Command&)> on_command;
    std::function<void(Peer)> on_malformed;
  };

  Inbox(World& world, const Config& config, Budget& budget, Hooks hooks);

  /// Takes a Submit, an Excess or a Command. False if it is none of them.
  bool add(Peer peer, const Message& message);
  void add(Peer peer, std::shared_ptr<InboxItem> item);
  /// Drops the session's items.
  void on_close(Peer peer);
  /// Passes on a millisecond's worth or so, while the budget lasts. True if more is ready.
  bool step();

  /// Sets the time by which backlogs are measured. "Held up" is as in Reprieve.
  void review(Instant now, bool is_held_up);
  Backlog backlog_of(Peer peer) const;
  /// Those by which decisions are examined.
  std::shared_ptr<const RunSettings> settings() const { return hooks_.settings(); }
  /// The same, or null while so much waits that no more should come decoded.
  std::shared_ptr<const RunSettings> settings_for_porters() const;
  /// How long the items that have left spent here.
  const CoarseHistogram& stays() const { return stays_; }

 private:
  using Item = InboxItem;

  struct Queue {
    std::deque<std::shared_ptr<Item>> items;
    size_t bytes = 0;
    size_t started = 0;  ///< This many of the first items are decoded or being decoded.
    size_t started_bytes = 0;
    int64_t turn = 0;  ///< Grows by the units of budget that the session spends.
  };

  bool is_large(const Queue& queue) const;
  Backlog backlog_of(const Queue& queue) const;
  void start_decoding(std::vector<std::shared_ptr<Item>> items, size_t bytes);
  bool make_ready(const std::shared_ptr<Item>& item);
  void decode_ahead();
  bool take_turns();
  void take_turn(Peer peer, Queue& queue);
  /// False if some of the first item is left.
  bool pass_on(Peer peer, Queue& queue);

  World& world_;
  const Config& config_;
  Budget& budget_;
  Hooks hooks_;
  absl::node_hash_map<Peer, Queue> queues_;
  absl::btree_set<std::pair<int64_t, Peer>> turns_;  ///< Of the queues that have items.
  int64_t turn_ = 0;                                 ///< The highest that has been taken.
  size_t bytes_ = 0;
  Instant reviewed_at_{};
  Instant held_up_at_{};
  CoarseHistogram stays_;
};

}  // namespace pluck

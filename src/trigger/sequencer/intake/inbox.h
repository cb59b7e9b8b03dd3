#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <variant>

#include "core/histogram.h"
#include "format/trigger_messages.h"
#include "net/world.h"
#include "trigger/model/batch_maker.h"
#include "trigger/model/budget.h"
#include "trigger/model/intake_room.h"
#include "trigger/model/portion.h"

namespace pluck {

/// Clients' decisions and commands, with a queue for each session.
///
/// Until this is full, the leader reads its sockets as fast as they fill, so a backlog forms here, where the
/// Throttle sees its age, and not unseen in the network. Decisions come as parts of the Porters' batches. A
/// few have to be put into a batch here, on their turn: a session's first, those that a new run has
/// overtaken, and those that would take too much memory meanwhile.
///
/// The sessions that have something waiting get equal parts of the thread: the next turn goes to the one that
/// has spent least of the budget, and an idle one saves nothing up. So one that asks little waits for no
/// other's backlog, not even in the same batch.
///
/// A batch costs less whole than in parts. So a turn takes the other sessions of its batch along, if that is
/// their oldest item and they are not far ahead, and sessions with a backlog let the oldest batch go first.
class Inbox {
 public:
  /// How far behind the leader is with one session.
  struct Backlog {
    /// For how long its oldest decision has waited, here or with its Porter, for a leader that was not held
    /// up.
    Duration delay{};
    /// Whether the inbox or its Porter is running out of room, and this session has a large part of it.
    bool crowds = false;
  };

  /// One session's oldest rows.
  struct Offer {
    Batch::Part part;
    Backlog backlog;
    /// What was spent on these rows alone. The rest of a turn's work is shared out by the rows taken.
    int64_t work = 0;
  };

  struct Hooks {
    std::function<std::shared_ptr<const RunSettings>()> settings;
    /// Whether the session's items must wait for now.
    std::function<bool(Peer)> holds;
    /// Takes rows from the fronts of the parts, and moves their beginnings. The offers are ascending and of
    /// different sessions, none of which is held. Without a backlog they are the whole batch.
    std::function<void(const SharedBatch&, std::span<Offer>)> on_batch;
    std::function<void(Peer, const Excess&)> on_excess;
    std::function<void(Peer, const Command&)> on_command;
    std::function<void(Peer)> on_malformed;
  };

  Inbox(World& world, const Config& config, Budget& budget, Hooks hooks);

  /// Takes a Submit, an Excess or a Command. False if it is none of them.
  bool add(Peer peer, const Message& message);
  void add(Portion portion);
  /// Drops the session's items.
  void on_close(Peer peer);
  /// Passes on a millisecond's worth or so, while the budget lasts. True if more is ready.
  bool step();

  /// Sets the time by which backlogs are measured. "Held up" is as in Reprieve.
  void review(Instant now, bool is_held_up);
  Backlog backlog_of(Peer peer) const;
  /// Those by which decisions are examined.
  std::shared_ptr<const RunSettings> settings() const { return hooks_.settings(); }
  /// How long the items that have left spent here, and with their Porters.
  const CoarseHistogram& stays() const { return stays_; }

 private:
  struct Item {
    std::variant<Portion, Submissions, Message> what;
    Instant arrived;
    size_t room = 0;
  };
  struct Queue {
    std::deque<Item> items;
    size_t bytes = 0;
    size_t detached = 0;           ///< So many of the first items keep no other session's rows in memory.
    Instant porter_since = never;  ///< Since when its Porter has had more of it.
    bool crowds_porter = false;    ///< As its last Portion said.
    int64_t turn = 0;              ///< Grows by the units of budget that the session spends.
  };

  bool is_large(const Queue& queue) const { return is_large_part(queue.bytes, bytes_, turns_.size()); }
  Backlog backlog_of(const Queue& queue) const;
  void append(Peer peer, Queue& queue, Item item);
  /// Counts what it takes now.
  void measure(Queue& queue, Item& item);
  void turn_back(Queue& queue, Item& item);
  void detach(Queue& queue);
  bool take_turns();
  /// The session that goes when it is this one's turn.
  Peer first_for(Peer peer, const Queue& queue) const;
  void take_turn(Peer peer, Queue& queue);
  void offer_batch(Peer peer, SharedBatch batch, int64_t work_so_far);
  void end_turn(Peer peer, Queue& queue, int64_t work, bool is_item_done);
  /// Puts a batch of the first item's decisions in front. False if they are malformed.
  bool make_batch(Peer peer, Queue& queue);
  /// Makes a Portion of the first item, or else passes it on and returns false.
  bool prepare(Peer peer, Queue& queue);

  World& world_;
  const Config& config_;
  Budget& budget_;
  Hooks hooks_;
  absl::node_hash_map<Peer, Queue> queues_;
  absl::btree_set<std::pair<int64_t, Peer>> turns_;  ///< Of the queues that have items.
  int64_t turn_ = 0;                                 ///< The highest that has come up.
  int64_t last_turn_ = 0;  ///< The highest of any queue. Once nobody waits, nobody is ahead.
  size_t bytes_ = 0;
  Instant reviewed_at_{};
  Instant held_up_at_{};
  std::optional<Instant> caught_up_at_;  ///< With what clients have gathered in a takeover or a hold-up.
  CoarseHistogram stays_;
};

}  // namespace pluck

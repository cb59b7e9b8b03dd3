#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "trigger/model/budget.h"
#include "trigger/sequencer/intake/decision_search.h"

namespace pluck {

/// Decisions that are older than the KeyIndex's horizon may be retries, however old (T3). They wait here
/// while the log is searched for them, many at a time. Those that are found are put back into the index, and
/// then all are judged like any other decision.
///
/// A page that is slow or cannot be reached delays only the decisions that may be in it: the first search
/// passes over it, and leaves those to a second one, which waits and is repeated.
///
/// The index must forget nothing while is_searching(): then whatever it lacks was already in the log that is
/// read.
class OldDecisions {
 public:
  struct Hooks {
    /// With `may_be_lost`, a decision that the index lacks may have been accepted all the same.
    std::function<void(Waiter, ByteView decision, bool may_be_lost)> judge;
    std::function<void()> on_unreadable_head;
    /// A decision of this session can neither be judged nor wait, so its client must send it again.
    std::function<void(Peer session)> on_no_room;
  };

  OldDecisions(World& world, BlobSource& blobs, KeyIndex& keys, Budget& budget, Hooks hooks);

  /// False if too many are waiting.
  bool add(Waiter waiter, const DecisionId& id, ByteView decision);
  /// Whether plenty is waiting for either search, and more than a little of that is from this session.
  bool has_enough_of(Peer session) const;
  bool is_searching() const { return first_.search || second_.search; }

  /// Goes on while the budget lasts.
  void finish_searches_if_ready(Instant now);
  /// `head` is the committed one.
  void start_searches_if_needed(const BlobRef& head, Instant now);

 private:
  struct Queue {
    std::deque<OldDecision> waiting;
    size_t bytes = 0;
    absl::flat_hash_map<Peer, size_t> bytes_by_session;
    std::optional<DecisionSearch> search;
    std::vector<OldDecision> to_judge;  ///< Once the search is over, the first last.

    bool add(OldDecision decision);
    OldDecision take();
    bool has_enough_of(Peer session, size_t enough_bytes) const;
  };

  void start(Queue& queue, const BlobRef& head, Instant now);
  /// True if that ends the search.
  bool advance(Queue& queue, Instant now, Duration patience);

  World& world_;
  BlobSource& blobs_;
  KeyIndex& keys_;
  Budget& budget_;
  Hooks hooks_;
  Queue first_;
  Queue second_;
  Instant second_due_;
};

}  // namespace pluck

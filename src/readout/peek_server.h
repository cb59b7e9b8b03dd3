// Answers peeks, with the time that all the node's other work leaves.
//
// A peek claims nothing and changes nothing. Its parts wait in a queue for each client, and the clients take
// turns. A turn is so short that a message which comes meanwhile hardly waits, and there is none while other
// work is due. What has waited too long is `busy`.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "format/peek_messages.h"
#include "readout/fetch_server.h"

namespace pluck {

inline constexpr Duration max_peek_wait = 100ms;
/// A client with this much unsent gets no turn, and one with twice as much is closed.
inline constexpr size_t max_unsent_peek_bytes = 512U << 10;
/// Beyond this for all clients together, the one with the most is closed.
inline constexpr size_t max_all_unsent_peek_bytes = 64U << 20;

class PeekServer {
 public:
  PeekServer(World& world, const RingLayout& rings, Memory ring_memory, ServedLinks& links,
             FetchServer& fetches);

  /// For an AskPeek. False if it makes no sense here.
  bool on_message(Peer peer, const Message& message);
  void forget(Peer peer);
  /// `other_work` says when the node has something else to do. Returns when it has anything to do.
  Instant step(Instant other_work);
  void add_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Waiting {
    PeekPart part;
    Instant deadline;
  };
  struct Client {
    std::deque<Waiting> parts;
    size_t unsent = 0;  ///< At the last look.
  };

  bool is_valid(const PeekPart& part);
  uint64_t bytes_of(const PeekPart& part) const;
  void take_turn(Peer peer, Client& client, Instant now);
  std::byte* answer(const PeekPart& part, std::byte* out, Instant now);
  SampleIndex reached(LinkRange links);
  PieceContents read(std::byte* out);
  void refuse(const PeekPart& part);
  void refuse_overdue(Instant now);
  void send(Peer peer, Client& client, const Bytes& payload = {});
  size_t look_at_unsent(Peer peer, Client& client);
  void shed_unsent();

  World& world_;
  Geometry geometry_;
  Duration longest_lag_;
  SpentTimes spent_;
  const SharedWord& served_since_;
  ServedLinks& links_;
  FetchServer& fetches_;
  absl::btree_map<Peer, Client> clients_;
  std::deque<Peer> turns_;  ///< Those with waiting parts, each once.
  Instant next_refusals_ = never;
  size_t all_unsent_ = 0;
  Piece piece_;   ///< The part in hand.
  Peeked reply_;  ///< Kept for its memory.
  uint64_t answered_ = 0;
  uint64_t refused_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace pluck

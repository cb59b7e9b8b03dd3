// A peeking client's connections to the readout nodes, and the parts of peeks that wait for each.
//
// Replies from many nodes could overflow a switch's queue together. So the bytes that have been asked for and
// have not come are capped, as a builder's are (B1), and the nodes take turns.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>

#include "core/limit.h"
#include "core/silence.h"
#include "format/peek_messages.h"
#include "net/world.h"

namespace pluck {

// Config::credit_bytes overrides both, up to the larger.
/// Across a network. It is half of a shallow switch queue.
inline constexpr uint64_t peek_cap_bytes = 128U << 10;
/// Within this machine.
inline constexpr Limit local_peek_cap_bytes{"local_peek_cap_bytes", 1U << 20};

/// A part as the client keeps it.
struct OpenPart {
  PeekPart part;
  uint64_t peek = 0;
  uint32_t readout = 0;
  int refusals = 0;
  bool is_dropped = false;  ///< It was asked for, and its answer no longer matters.
};

class PeekLines {
 public:
  struct Listeners {
    /// Whether the part still has to be asked for, as it is afterwards. If not, it is dropped.
    std::function<bool(OpenPart&)> is_wanted;
    /// The node has been silent for Config::link_wait.
    std::function<void(const OpenPart&)> on_unreachable;
    /// The node cannot be asked, and waiting will not help.
    std::function<void(const OpenPart&, const std::string& cause)> on_unfit;
    /// As SocketWorld::objection_of. It may be null.
    std::function<std::optional<std::string>(NodeId)> objection_of;
  };

  PeekLines(World& world, const Config& config, Listeners listeners);

  void add(const OpenPart& part);
  /// The index of a readout node.
  std::optional<uint32_t> readout_of(Peer peer) const { return index_of(peer, nodes_); }
  /// The part that an answer is for, or null if it was not asked for.
  const OpenPart* find_asked(uint32_t readout, uint64_t id) const;
  /// It has had its answer.
  void settle(uint32_t readout, uint64_t id);
  /// Drops all parts, and closes the connections that owe answers.
  void clear();

  void on_open(uint32_t readout);
  /// What it was asked for is asked again.
  void on_close(uint32_t readout);
  Instant step();

 private:
  struct Line {
    std::deque<OpenPart> unasked;
    absl::btree_map<uint64_t, OpenPart> asked;  ///< By id.
    uint64_t asked_bytes = 0;
    Silence silence;  ///< Connected or not.
    Silence owing;    ///< On this connection.
    bool is_remote = false;
    bool is_active = false;    ///< Whether it is in `active_`.
    bool awaits_turn = false;  ///< It owes nothing, and the last step had no room to ask it.
    Instant down_until{};      ///< Until then it counts as unreachable, unless it connects.
    Instant dial_at{};
    Instant review_at{};  ///< When to look which parts are still wanted of a silent node.
  };

  uint64_t bytes_of(const PeekPart& part) const;
  Instant watch(uint32_t readout, Instant now);
  std::optional<std::string> unfitness_of(uint32_t readout, Instant now) const;
  void review(Line& line) const;
  void ask_in_turns(Instant now);
  bool ask(uint32_t readout, uint64_t& lent, Instant now);

  World& world_;
  const Config& config_;
  std::span<const Node> nodes_;
  Listeners listeners_;
  std::vector<Line> lines_;
  std::deque<uint32_t> active_;  ///< Those with parts or a verdict, in the order of their turns.
  Instant stepped_at_;
  uint64_t next_id_ = 0;
  AskPeek message_;  ///< Kept for its memory.
};

}  // namespace pluck

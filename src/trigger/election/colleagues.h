#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "core/hold_ups.h"
#include "format/handover_messages.h"
#include "net/world.h"
#include "trigger/election/large_packet_check.h"

namespace pluck {

/// A trigger node's view of the other two, which it keeps probing.
///
/// The probes also time the three paths between the nodes' hosts. Whatever holds up the leader's exchanges
/// holds up these: packets that are lost either way, or a full port. A path that drops large packets counts
/// as held up all the time. One slow path may be the fault of either end, and two are that of the node where
/// they meet.
class Colleagues {
 public:
  struct Colleague {
    const Node* node = nullptr;
    bool shares_host = false;
    Fitness fitness;                    ///< Its latest answer.
    Instant asked_at = Instant::min();  ///< When that was asked for.
  };

  Colleagues(World& world, const Config& config, const Node& self);

  std::span<const Colleague> all() const { return colleagues_; }
  /// Why it cannot be given the lead now, as a sentence.
  std::optional<std::string> obstacle_of(const Colleague& colleague) const;
  /// Of those that are wanted and have no obstacle, the one that is held up least. Null if there is none.
  const Colleague* best(absl::FunctionRef<bool(const Colleague&)> is_wanted) const;

  /// Of the better path.
  Duration path_hold_ups() const { return least_sum(paths_, world_.now()); }
  /// The same, if the probes that are under way were answered now.
  Duration path_hold_ups_so_far() const;
  bool were_all_held_up_since(Instant then) const;
  /// Whether nodes of other hosts answer, and large packets are dropped on the paths to all of those.
  bool drops_large_packets() const;

  bool owns(Peer peer) const;
  void on_close(Peer peer);
  bool on_message(Peer peer, const Message& message);
  /// Call it last in a step, so that the probes leave at once.
  Instant step(absl::FunctionRef<Probe(const Node&)> probe_for);

 private:
  /// A connection, with one probe under way at most.
  struct Line {
    Peer peer;
    size_t colleague = 0;
    std::optional<Instant> asked_at;
    bool is_timed = false;

    Duration wait_until(Instant now) const { return asked_at && is_timed ? now - *asked_at : 0ns; }
  };
  struct Path {
    HoldUps hold_ups;
    /// Since the last probe. Further probes in one silence tell of the same hold-up, and are not timed.
    bool has_answered = false;
    std::optional<LargePacketCheck> large_packets;  ///< Only between two hosts.

    bool has_echoes_on(Peer peer) const { return large_packets && large_packets->line() == peer; }
  };

  static Duration least_sum(std::span<const Path> paths, Instant now);
  bool is_calm() const;
  void time_overtaken(size_t colleague, Instant asked_at);
  void note_own_turn();
  LargePacketCheck* check_on(Peer peer);
  void check_large_packets(size_t colleague);
  void probe(size_t colleague, const Probe& probe);

  World& world_;
  std::vector<Colleague> colleagues_;
  std::vector<Path> paths_;  ///< To each of those.
  std::vector<Line> lines_;
  Instant next_round_;
  uint64_t rounds_ = 0;
  Instant last_turn_;
};

}  // namespace pluck

#pragma once

#include <optional>
#include <vector>

#include "core/silence.h"
#include "format/trigger_messages.h"
#include "net/world.h"

namespace pluck {

/// Finds the leader, and notices when it is gone.
///
/// Silence does not prove that a leader is dead, and giving up on a slow one would make it start on the same
/// backlog again and again. So when heartbeats stop, the session stays while the other nodes are asked, all
/// at once, and it ends as soon as one of them leads. A connection that stays silent is dialled afresh, with
/// more patience each time. If the node that leads is one that does not answer, the others are asked to
/// relay.
class LeaderLink {
 public:
  LeaderLink(World& world, const Config& config, bool wants_busy_state);

  bool owns(Peer peer) const { return index_of(peer, nodes_).has_value(); }
  /// Where the current session is, if there is one.
  std::optional<Peer> leader() const { return leader_; }
  /// Whether there is a session whose heartbeats arrive.
  bool is_alive() const;

  /// Of the client's command with this tag.
  CommandId id_of(uint64_t tag) const { return static_cast<CommandId>(hello_.client + tag); }
  /// How many commands were committed when the leader last said so.
  uint64_t commands() const { return commands_; }
  void note_commands(uint64_t commands) { commands_ = commands; }

  /// True if this starts a new session.
  bool on_welcome(Peer peer, const Welcome& welcome);
  void on_not_leader(Peer peer);
  void on_heard(Peer peer);
  void on_close(Peer peer);
  void end_session();
  Instant step();

 private:
  struct Candidate {
    Instant ask_at;
    uint64_t attempt = 0;  ///< Of the last Hello.
    /// Set while it owes an answer or a heartbeat, and from closing its connection until on_close().
    std::optional<Instant> close_at;
    Duration patience{};
    Silence silence;  ///< Connected or not.
  };

  Candidate& candidate(Peer peer) { return candidates_.at(index_of(peer, nodes_).value()); }
  Instant press(Peer peer);
  void ask_for_detour(Peer standby);
  void drop(Peer peer);

  World& world_;
  std::span<const Node> nodes_;
  std::vector<Candidate> candidates_;
  Hello hello_;
  std::optional<Peer> leader_;
  std::pair<Epoch, uint64_t> session_;  ///< Its epoch and attempt.
  Instant heard_at_;
  uint64_t commands_ = 0;
};

}  // namespace pluck

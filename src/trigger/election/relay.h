#pragma once

#include <map>
#include <set>

#include "net/world.h"

namespace pluck {

/// A standby's way to the leader for clients that cannot reach it themselves.
///
/// Each client gets a connection of its own, whose messages pass unchanged, and which closes with the
/// client's. To the leader it is one more client, so all that holds for a session holds for a relayed one.
class Relay {
 public:
  /// It uses the lines to the leader that have lower numbers.
  static constexpr uint32_t most_clients = 64;

  explicit Relay(World& world) : world_(world) {}
  ~Relay();
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;

  /// Dials the leader for the client. If that fails, the client asks again.
  void join(Peer client, const Node& leader);
  /// False if the peer is not joined to another.
  bool pass_on(Peer from, const Message& message);
  /// Whether a client keeps asking to be joined, and the leader does not answer this node either.
  bool has_stranded_client() const;

  /// Goes on reading from the clients once the leader has taken enough.
  void step();

  void on_open(Peer line);
  void on_close(Peer peer);

 private:
  void stop_waiting(Peer client);

  World& world_;
  Instant asked_at_ = Instant::min();
  Instant heard_leader_at_ = Instant::min();
  std::map<Peer, Peer> waiting_;    ///< Clients, by the line that is being dialled for each.
  std::map<Peer, Peer> other_end_;  ///< Both ways.
  std::set<Peer> full_lines_;       ///< Their clients are not read from.
};

}  // namespace pluck

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "net/address_book.h"
#include "net/handshake.h"
#include "net/strangers.h"
#include "net/world.h"

namespace pluck {

/// Dials and accepts, and hands over the sockets whose handshake passes.
///
/// When it reaches a host again after losing a connection, it tries the path (path_trial.h). While that drops
/// large packets, all connections to the host have small ones. So a wrong MTU costs time, and no role needs a
/// way round it.
class Connector {
 public:
  using Connected = std::function<void(Peer, Tcp::socket, FormatVersion)>;
  /// Is to close the peer's connection, if that is open.
  using Outdated = std::function<void(Peer)>;

  /// `io` must not run once the Connector is gone.
  Connector(asio::io_context& io, const Config& config, std::string secret, Connected connected,
            Outdated outdated);

  Result<> listen(NodeId self);
  /// Dials as the same node or client as `other`, without listening.
  void act_like(const Connector& other) {
    self_ = other.self_;
    handshake_.offer_at_most(other.highest_offer());
  }
  FormatVersion highest_offer() const { return handshake_.highest_offer(); }
  // As in World.
  void keep_open(Peer peer);
  void dial_once(Peer peer);
  /// Says that a socket that was handed over has closed.
  void lost(Peer peer);
  /// Says that a dialled node has no seat for this client, which then dials it less often.
  void note_no_seat(NodeId node, bool is_refusal);
  size_t strangers() const { return strangers_.size(); }

  /// As in SocketWorld.
  std::optional<Error> refusal() const;
  std::optional<std::string> objection_of(NodeId node) const;
  /// Returns the peers that it has forgotten.
  std::vector<Peer> renumber(const Config& config);

 private:
  struct Path {
    Packets packets = Packets::large;
    bool is_suspect = false;  ///< A connection was lost since its last trial began.
    bool is_on_trial = false;
  };

  Async<> keep_accepting(Tcp::acceptor acceptor);
  Async<> admit(Strangers::Ticket stranger);
  Async<> keep_dialling(Peer peer, const Config* numbering, bool pause_first);
  Async<> keep_trying_path(Node node);
  Async<bool> dial_for_trial(Node node, Tcp::socket& socket, Packets packets);
  void change_packets(const Node& node, Packets packets);
  bool is_forgotten(Peer peer, const Config* numbering) const;
  Duration dial_pause(Duration down_for) const;
  void note_refusal(NodeId node, const std::string& objection);
  std::string describe_refusal(NodeId node) const;
  void warn(const std::string& text);

  asio::io_context& io_;
  const Config* config_;
  Handshake handshake_;
  Connected connected_;
  Outdated outdated_;
  std::optional<NodeId> self_;

  AddressBook addresses_;
  std::map<std::string, Path> paths_;  ///< By address.
  std::set<Peer> dialled_;             ///< Open, or being dialled.
  std::set<Peer> kept_open_;
  std::set<NodeId> has_missed_;  ///< The latest dial to them has not connected.
  std::set<NodeId> crowded_;     ///< They had no seat for the latest connection.
  std::map<NodeId, std::string> refusals_;
  int64_t dialling_ = 0;
  Strangers strangers_;
  Peer next_accepted_ = first_accepted_peer;
  Instant quiet_until_;
};

}  // namespace pluck

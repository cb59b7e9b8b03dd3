#pragma once

#include <map>
#include <optional>
#include <set>

#include "net/world.h"

namespace pluck {

/// Keeps a blank folder for the cluster that this host's own configuration names.
///
/// A used folder knows whose it is. A blank one would go to any leader with the same secret and shape, even
/// if that names this host by mistake. So a writer must know the nodes by the same addresses as this node, or
/// as one of the trigger nodes at those addresses does: hosts may spell them differently.
class BlankGuard {
 public:
  BlankGuard(World& world, const Config& config);

  /// `addresses` are the peer's, as addresses_of() gives them. An earlier version tells none.
  void hear(Peer peer, std::optional<Checksum> addresses);
  bool doubts(Peer peer) const;

  /// Whether it is a connection to a trigger node, which only this class dials.
  bool owns(Peer peer) const { return index_of(peer, triggers_).has_value(); }
  bool on_message(const Message& message);
  void on_close(Peer peer) { strangers_.erase(peer); }
  Instant step(bool is_blank);

 private:
  World& world_;
  std::span<const Node> triggers_;
  Checksum shape_;
  std::set<Checksum> own_addresses_;
  std::map<Peer, Checksum> strangers_;  ///< With their addresses.
  Instant next_round_{};
};

}  // namespace pluck

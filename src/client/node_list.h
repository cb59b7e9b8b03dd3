#pragma once

#include <deque>

#include "client/status.h"
#include "net/socket_world.h"

namespace pluck {

/// Lets a client outlive a restart in which builders or storage nodes were added or removed. The handshake
/// stays as strict as between nodes: once it is refused for that, the client asks for the new list.
class NodeList {
 public:
  NodeList(SocketWorld& world, const Config& first) : world_(world), first_(first) {}

  /// It stays valid when the list changes again.
  const Config& config() const { return later_.empty() ? first_ : later_.back(); }
  /// Call it before lockout(). If it returns true, the world has forgotten all but the trigger nodes.
  bool follow();
  /// Takes a status whose nodes are numbered as in config(), and numbers them as in the first configuration.
  ClusterStatus as_first_numbered(ClusterStatus status) const;

 private:
  SocketWorld& world_;
  const Config& first_;
  std::deque<Config> later_;
  Instant next_inquiry_{};
};

}  // namespace pluck

#pragma once

#include <span>
#include <vector>

#include "format/builder_messages.h"
#include "net/world.h"

namespace pluck {

/// A builder's connections to the nodes of one role. Those to its neighbours are always kept open. Any other
/// is opened when it is first used, and closed once it has been idle for a while.
class Dialler {
 public:
  /// `neighbours` are places in `nodes`.
  Dialler(World& world, std::span<const Node> nodes, std::span<const uint32_t> neighbours);

  enum class State : uint8_t { open, opening, unreached };
  State use(uint32_t index);

  Peer peer(uint32_t index) const { return peer_of(nodes_[index]); }
  std::optional<uint32_t> index_of(Peer peer) const { return pluck::index_of(peer, nodes_); }
  size_t size() const { return nodes_.size(); }

  void on_close(uint32_t index);
  Instant step();

  bool reaches_neighbours() const;
  /// It says nothing of the nodes that are not in use.
  std::vector<Unreached> unreached() const;

 private:
  struct Line {
    bool is_neighbour = false;
    bool is_used = false;
    Instant used_at;
    Instant closed_since;   ///< Unless it is open.
    Instant opening_until;  ///< After its first attempt.
  };

  State state_of(uint32_t index) const;

  World& world_;
  std::span<const Node> nodes_;
  std::vector<Line> lines_;
  Instant next_review_ = never;
};

}  // namespace pluck

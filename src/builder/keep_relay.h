#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/silence.h"
#include "format/builder_messages.h"
#include "net/world.h"

namespace pluck {

/// Lends the builder's connections to a leader that cannot reach a readout node itself, and knows which nodes
/// the builder cannot reach either. So one broken path costs no samples, and delays no `accepted` for long.
class KeepRelay {
 public:
  KeepRelay(World& world, const Config& config);

  /// False if there is no such readout node.
  bool pass_on(Peer leader, const KeepVia& via);
  /// For every message from a readout node. True if it was a Kept, which has gone back to the leader.
  bool on_message(Peer readout, const Message& message);
  void on_open(Peer readout);
  void on_close(Peer readout);
  Instant step();

  std::vector<Unreached> unreached() const;

 private:
  struct Errand {
    Peer leader;
    Silence silence;
  };

  World& world_;
  std::span<const Node> readouts_;
  std::map<uint32_t, Errand> errands_;
  std::map<uint32_t, Instant> closed_since_;
};

}  // namespace pluck

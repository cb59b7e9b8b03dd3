#pragma once

#include <map>
#include <optional>

#include "builder/dialler.h"
#include "core/silence.h"
#include "format/dump_relay.h"

namespace pluck {

/// Lends the builder's connections to a leader that cannot reach a readout node itself. So one broken path
/// costs no samples, and delays no `accepted` for long.
class KeepRelay {
 public:
  KeepRelay(World& world, Dialler& readouts) : world_(world), readouts_(readouts) {}

  void pass_on(Peer leader, KeepVia via);
  /// If the connection is not open yet, the leader's next orders get through.
  void pass_on(Peer leader, const DumpOrdersVia& via);
  /// For every message from a readout node. True if it was an answer, which has gone back to the leader.
  bool on_message(uint32_t readout, const Message& message);
  void on_open(uint32_t readout);
  void on_close(uint32_t readout) { errands_.erase(readout); }
  Instant step();

 private:
  struct Errand {
    Peer leader;
    Peer orders_from;            ///< A Keep comes from a shard, which may have a connection of its own.
    std::optional<Keep> unsent;  ///< While the connection is being opened.
    Silence silence;
  };

  World& world_;
  Dialler& readouts_;
  std::map<uint32_t, Errand> errands_;
};

}  // namespace pluck

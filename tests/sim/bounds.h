// Rules A1 and A2: however long the rest stalls, nothing piles up without a limit, and nothing spins.
#pragma once

#include <map>

#include "readout/keep_assembler.h"
#include "sim/ledger.h"

namespace pluck::sim {

class BoundsChecker {
 public:
  BoundsChecker(SimLoop& loop, const Config& config, SimNetwork& network, Findings& findings)
      : loop_(loop), config_(config), network_(network), findings_(findings) {}

  void on_transmit(NodeId from, NodeId to, const Message& message);
  /// Call it once a second.
  void check_pace();

 private:
  /// A readout node that gets each Keep of one leader.
  struct Listener {
    KeepAssembler assembler;
    Keep in_force;
    Duration busy_until{};  ///< If its Keeps took time.
  };

  void listen(Listener& listener, Keep keep);
  void charge(Listener& listener, const Keep& keep);
  void check(const Keep& keep);

  SimLoop& loop_;
  const Config& config_;
  SimNetwork& network_;
  Findings& findings_;
  std::map<std::pair<NodeId, NodeId>, Listener> listeners_;  ///< By sender and receiver.
  uint64_t events_before_ = 0;
};

}  // namespace pluck::sim

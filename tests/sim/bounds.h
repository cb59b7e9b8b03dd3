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
  /// Open bug 991. The page that accepted an unsaved trigger is lost. One leader may give its room away, and
  /// the next may still know the trigger. Claims that exceed the hold by just such frames are no finding,
  /// if an earlier leader has left them out of its claims on that module.
  void note_forgotten(ModuleId module, SampleRange frames) { forgotten_[module].add(frames); }
  bool has_shown_bug_991() const { return has_shown_bug_991_; }
  /// Call it once a second.
  void check_pace();

 private:
  /// A readout node that gets each Keep of one leader.
  struct Listener {
    KeepAssembler assembler;
    Keep in_force;
  };

  void listen(Listener& listener, Keep keep);
  void check(const Keep& keep);

  SimLoop& loop_;
  const Config& config_;
  SimNetwork& network_;
  Findings& findings_;
  std::map<std::pair<NodeId, NodeId>, Listener> listeners_;  ///< By sender and receiver.
  std::map<ModuleId, SampleSet> forgotten_;
  std::map<ModuleId, std::map<Epoch, SampleSet>> dropped_;  ///< Of those, by the leader that did.
  bool has_shown_bug_991_ = false;
  uint64_t events_before_ = 0;
};

}  // namespace pluck::sim

// Something else fills every disk while triggers are unsaved.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

TEST_P(Scenario, AcceptedTriggersAreSavedAndTheRunStopsOnDisksThatSomethingElseHasFilled) {
  Trial& trial = begin();
  for (const Duration ahead : {1s, 2s, 3s}) {
    trial.submit(decision(AllModules{}, ahead, 500ms));
  }
  trial.await("the triggers to be accepted", [&] { return trial.ledger.unsaved() == 3; });
  trial.run_for(100ms);
  for (const Node& node : trial.config.nodes_of(Role::storage)) {
    trial.faults.trouble_disk(StorageId{node.index}, Faults::DiskTrouble::full, 1h);
  }
  trial.await("the triggers to be saved", [&] { return trial.ledger.unsaved() == 0; });
  carry_out(SetPhase{RunNumber{1}, RunPhase::stopped});
}

}  // namespace
}  // namespace pluck::sim

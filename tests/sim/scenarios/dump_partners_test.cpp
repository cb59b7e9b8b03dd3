// A dump gets its second copy while any two storage nodes can have it.
#include "blob/dump_places.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

const Node& first_partner(const Trial& trial) {
  return trial.config.nodes_of(Role::storage)[dump_places(trial.config, {}).front().second.value];
}

Decision as_dump(Decision decision) {
  decision.after = 1s;
  decision.dump = true;
  return decision;
}

TEST_P(Scenario, ADumpDoesNotWaitForADeadPartner) {
  Trial& trial = begin(folded_config());
  trial.faults.crash(first_partner(trial), 1h);
  EXPECT_EQ(answered(trial.submit(as_dump(decision())), 15s).complete, true);
}

TEST_P(Scenario, ADumpIsSavedAlthoughItsWriterDoesNotReachThePartner) {
  Trial& trial = begin(folded_config());
  trial.faults.cut(trial.node(Role::readout, 0).id, first_partner(trial).id, 1h);
  EXPECT_EQ(answered(trial.submit(as_dump(decision())), 15s).complete, true);
}

}  // namespace
}  // namespace pluck::sim

#include "sim/lost_rack.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

/// Half of the swaps of a leader that hears nothing of etcd still arrive.
TEST_P(Scenario, ALeaderThatIsCutOffWithItsRackCommitsNoPageThatLiesOnlyThere) {
  Config config = small_config({.storage = 4});
  for (Node& node : config.nodes) {
    node.rack = node.role == Role::trigger || (node.role == Role::storage && node.index < 2) ? "a" : "b";
  }
  Trial& trial = begin(config);
  const Workload workload(trial, {.every = 2ms, .read_every = 0s});
  trial.run_for(200ms);
  cut_uplink(trial, "a", 2s);
  trial.run_for(2s);
}

/// The log goes on, on the control hosts. Repair gives the dump's blobs second copies in their own rack.
TEST_P(Scenario, ADumpIsNotSavedWithinOneRack) {
  Config config = small_config({.readouts = 1, .storage = 6});
  for (Node& node : config.nodes) {
    const uint32_t host = node.role == Role::trigger ? 3 + node.index : node.index;
    node.host = fmt::format("host-{}", host);
    node.rack = std::string_view("aababc").at(host);
  }
  Trial& trial = begin(config);
  trial.faults.crash(trial.node(Role::storage, 2), 45s);
  Decision dump = decision();
  dump.dump = true;
  const Attempt& attempt = accepted(trial.submit(dump));
  trial.run_for(40s);
  EXPECT_TRUE(attempt.is_open());
  EXPECT_EQ(answered(trial.submit(decision())).complete, true);
  EXPECT_EQ(answered(attempt, 30s).complete, true);
}

}  // namespace
}  // namespace pluck::sim

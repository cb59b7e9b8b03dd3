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
  trial.copies.allow_one_rack();
}

}  // namespace
}  // namespace pluck::sim

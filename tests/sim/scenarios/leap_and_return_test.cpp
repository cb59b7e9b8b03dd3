// A readout host's clock leaps far ahead, and is back before its readout node has noticed.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

TEST_P(Scenario, TheReturnFromALeapOverwritesOnlyTheOldestFrames) {
  Trial& trial = begin(small_config({.readouts = 1}));
  trial.run_for(5s);
  const Decision late = decision(AllModules{}, -20ms, 1s);
  // Each seed's leap ends at another place of the ring.
  const Duration leap = 7s + static_cast<int64_t>(GetParam()) * 370ms;
  trial.faults.jump_clock(trial.node(Role::readout, 0).host, leap, 20ms);
  trial.run_for(800ms);
  EXPECT_THAT(gaps_of(trial.submit(late)), testing::IsEmpty());
}

}  // namespace
}  // namespace pluck::sim

#include <vector>

#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

TEST_P(Scenario, WindowsThatAreClaimedCoarselyOutlastAllTriggerNodes) {
  Config config = small_config();
  config.max_wait = 1min;
  Trial& trial = begin(config);
  knock_out_all(Role::builder, 3s);
  std::vector<const Attempt*> attempts;
  while (attempts.size() < 600) {
    attempts.push_back(&trial.submit(decision()));
  }
  // With so many unsaved, the leader does not list the next ones.
  accepted(*attempts.back());
  for (int more = 0; more < 10; ++more) {
    trial.run_for(15ms);
    attempts.push_back(&trial.submit(decision(AllModules{}, 0s, 1ms)));
  }
  accepted(*attempts.back());
  knock_out_all(Role::trigger, 2 * config.ring_length());
  for (const Attempt* attempt : attempts) {
    ASSERT_EQ(answered(*attempt, 30s).complete, true) << attempt->decision.key;
  }
}

}  // namespace
}  // namespace pluck::sim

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

Config with_one_readout_and_short_frames() {
  Config config = small_config({.readouts = 1});
  config.detector = {.modules = 48, .links_per_module = 1, .channels = 1, .sample_period = 10us};
  config.selection.weights.resize(config.detector.modules, 1);
  config.buffer = config.hold = 8s;
  config.max_wait = 1min;
  return config;
}

TEST_P(Scenario, ABacklogOfScatteredLateWindowsIsAffordableAndOutlastsAllTriggerNodes) {
  Trial& trial = begin(with_one_readout_and_short_frames());
  SimRandom random(GetParam());
  knock_out_all(Role::builder, 7s);
  std::vector<const Attempt*> attempts;
  for (Duration late = 6s; late > 0s; late -= 2400us) {
    attempts.push_back(&trial.submit(decision(AllModules{}, -late, 10us)));
  }
  for (int round = 0; round < 200; ++round) {
    trial.run_for(20ms);
    for (int more = 0; more < 8; ++more) {
      attempts.push_back(&trial.submit(decision(AllModules{}, -random.between(0s, 6s), 10us)));
    }
  }
  trial.await("acceptance", [&] { return attempts.back()->trigger.has_value(); }, 3s);
  knock_out_all(Role::trigger, trial.config.ring_length());
  for (const Attempt* attempt : attempts) {
    ASSERT_EQ(answered(*attempt, 30s).complete, true) << attempt->decision.key;
  }
}

}  // namespace
}  // namespace pluck::sim

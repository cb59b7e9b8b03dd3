// Valid but hard traffic, beside faults.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

class HardTraffic : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, HardTraffic, testing::Values(1, 2, 3), testing::PrintToStringParamName());

/// The checkers compare each record with its request.
TEST_P(HardTraffic, LongWindowsThatShareListsAreExactBesideLaggingLinksAndALostHost) {
  Config config = folded_config();
  config.detector.modules = 8;
  config.detector.sample_period = 1ms;
  config.selection.weights.resize(config.detector.modules, 1);
  config.max_wait = 1min;
  config.hold = 8s;
  using enum LinkFault::Kind;
  config.simulation.faults = {{.kind = stall, .link = LinkId{1}, .start = 3s, .length = 700ms},
                              {.kind = drop, .link = LinkId{6}, .start = 3300ms, .length = 100ms},
                              {.kind = stall, .link = LinkId{9}, .start = 3500ms, .length = 2500ms}};
  Trial& trial = begin(config);
  SimRandom& random = trial.loop.random();
  for (int turn = 0; turn < 2500; ++turn) {
    trial.submit(decision(RandomModules{static_cast<uint32_t>(random.between(1, 4))},
                          random.chance(0.25) ? -300ms : 0ms,
                          random.one_of<Duration>({100ms, 500ms, 900ms})));
    if (turn == 1500) {
      trial.faults.knock_out(trial.node(Role::readout, 2), 3s);
    }
    trial.run_for(1ms);
  }
  trial.run_for(5s);
}

TEST_P(HardTraffic, DecisionsWhoseClaimsArePutOffBrieflyOutlastATakeover) {
  Config config = small_config();
  config.detector = {.modules = 32, .links_per_module = 1, .channels = 1, .sample_period = 1ms};
  config.selection.weights.resize(config.detector.modules, 1);
  config.buffer = config.hold = 10s;
  Trial& trial = begin(config);
  knock_out_all(Role::builder, 5s);
  std::vector<const Attempt*> attempts;
  for (int turn = 0; turn < 5000; ++turn) {
    attempts.push_back(
        &trial.submit(decision(RandomModules{16}, -trial.loop.random().between(7200ms, 7900ms), 1ms)));
    if (turn == 4000) {
      trial.faults.pause(trial.leader().id, 5s);
    }
    trial.run_for(200us);
  }
  for (const Attempt* attempt : attempts) {
    ASSERT_EQ(answered(*attempt).complete, true) << attempt->decision.key;
  }
}

}  // namespace
}  // namespace pluck::sim

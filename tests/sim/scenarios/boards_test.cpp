// Real links, whose packets come from the boards of sim/boards.h.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

Config with_boards() {
  Config config = small_config();
  config.links.source = LinkSettings::Source::udp;
  return config;
}

TEST_P(Scenario, SecondSendersWrongTimestampsAndDisorderCostNoSample) {
  Trial& trial = begin(with_boards());
  for (int round = 0; round < 3; ++round) {
    EXPECT_THAT(gaps_of(trial.submit(decision(AllModules{}, 1s, 1s))), testing::IsEmpty());
  }
}

/// The checkers judge every value, and excuse a gap only while the step lasts.
TEST_P(Scenario, AStepOfABoardsClockCostsJustTheSamplesThatItStamps) {
  Config config = with_boards();
  config.hold = 10s;  // For the triggers that wait for a link which is out.
  SimRandom random(GetParam());
  for (uint32_t link = 0; link < config.detector.links(); ++link) {
    // A lagging board that steps towards its host's clock has been corrected, as far as anyone can tell.
    // And once it is out for `link_wait`, no trigger waits for the samples that are on their way.
    const bool lags = link % 2 != 0;
    const int sign = lags ? -1 : random.one_of({-1, 1});
    config.simulation.faults.push_back({.kind = LinkFault::Kind::clock_jump,
                                        .link = LinkId{link},
                                        .start = random.between(3s, 4s),
                                        .length = random.spread(20ms, lags ? config.link_wait / 2 : 4s),
                                        .offset = random.spread(10ms, 1h) * sign});
  }
  Trial& trial = begin(std::move(config));
  std::vector<const Attempt*> attempts;
  while (trial.loop.elapsed() < 10s) {
    attempts.push_back(&trial.submit(decision(AllModules{}, 1s, 1s)));
    trial.run_for(1s);
  }
  std::set<LinkId> with_gaps;
  for (const Attempt* attempt : attempts) {
    for (const Gap& gap : gaps_of(*attempt)) {
      with_gaps.insert(gap.link);
    }
  }
  EXPECT_EQ(with_gaps.size(), trial.config.detector.links());
  EXPECT_EQ(attempts.back()->complete, true);
}

TEST_P(Scenario, BoardsLoseNothingWhileTheirHostIsSetBackAndPutRight) {
  Trial& trial = begin(with_boards());
  SimRandom& random = trial.loop.random();
  for (int round = 0; round < 3; ++round) {
    const Attempt& open = accepted(trial.submit(decision(AllModules{}, 1s, 1s)));
    trial.faults.jump_clock(trial.node(Role::readout, 0).host, -random.spread(10ms, 1h),
                            random.spread(10ms, 900ms));
    EXPECT_THAT(gaps_of(open), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace pluck::sim

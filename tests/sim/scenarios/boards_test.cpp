// Real links, whose packets come from the boards of sim/boards.h.
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

TEST_P(Scenario, SecondSendersWrongTimestampsAndDisorderCostNoSample) {
  Config config = small_config();
  config.links.source = LinkSettings::Source::udp;
  Trial& trial = begin(std::move(config));
  for (int round = 0; round < 3; ++round) {
    EXPECT_THAT(gaps_of(trial.submit(decision(AllModules{}, 1s, 1s))), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace pluck::sim

#include "trigger/readouts/run_clock.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"
#include "support/sim_world.h"

namespace pluck {
namespace {

/// The last leader's reading has just appeared in etcd. Returns how old the new leader takes it to be, and
/// whether it is sure.
std::pair<Duration, bool> age_of_reading(Duration by_detector_time, std::optional<Duration> by_uptime,
                                         bool readouts_tell_time = true) {
  const Config config{.nodes = sim_nodes({{Role::trigger, 1}})};
  SimLoop loop(1);
  SimNetwork network(loop, config);
  const World& world = network.start(config.nodes.front().id);
  constexpr DetectorTime reading{1000s};
  ReadoutState readout{.read_at = world.now()};
  if (by_uptime) {
    readout.last.uptime = {.boot = 1, .length = 100s + *by_uptime};
  }
  const RunClock::Handover handover{.reading = reading,
                                    .read_before = world.now(),
                                    .read_after = world.now(),
                                    .boots = {{.id = 1, .at = reading - 100s}}};
  RunClock clock(world, handover, [&] { return reading + by_detector_time; }, {&readout, 1});
  clock.set(readouts_tell_time);
  return {clock.now() - reading, clock.has_measured_outage()};
}

TEST(RunClock, AReadingThatReachedEtcdLateShortensNoRun) {
  EXPECT_EQ(age_of_reading(3s, 3s), std::pair(Duration{3s}, true));
}

TEST(RunClock, OneClockAloneDoesNotShowThatAReadingWasLate) {
  EXPECT_EQ(age_of_reading(3s, 0s), std::pair(Duration{0s}, true));
  EXPECT_EQ(age_of_reading(0s, 3s), std::pair(Duration{1s}, false));
}

TEST(RunClock, AnOutageThatOnlyTheLeadersOwnClockHasTimedIsNotMeasured) {
  for (const Duration shown : {-3000ms, 0ms, 900ms}) {
    EXPECT_FALSE(age_of_reading(shown, std::nullopt, false).second);
  }
}

TEST(RunClock, AnUptimeOrTheReadoutNodesClocksMeasureAnOutage) {
  EXPECT_EQ(age_of_reading(900ms, 900ms, false), std::pair(Duration{900ms}, true));
  EXPECT_EQ(age_of_reading(900ms, std::nullopt), std::pair(Duration{900ms}, true));
}

}  // namespace
}  // namespace pluck

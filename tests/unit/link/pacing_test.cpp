#include "link/pacing.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"

namespace pluck {
namespace {

constexpr Geometry wide{150, 10, 1, 2560ns};
constexpr Geometry deep{5, 10, 64, 640ns};

Pacing on_one_host(const Geometry& detector, uint32_t readouts, unsigned cores) {
  Config config{.detector = detector,
                .nodes = sim_nodes({{Role::link, readouts}, {Role::readout, readouts}})};
  for (Node& node : config.nodes) {
    node.host = "only";
  }
  return choose_pacing(config, config.nodes.front(), cores);
}

TEST(Pacing, ProcessesWakeLessOftenTheMoreOfThemShareACore) {
  EXPECT_EQ(on_one_host(wide, 50, 32).interval, 1ms);
  EXPECT_EQ(on_one_host(wide, 1500, 32).interval, 18750us);
  EXPECT_EQ(on_one_host(wide, 150, 2).interval, 30ms);
  EXPECT_EQ(on_one_host(wide, 1500, 2).interval, 50ms);
}

TEST(Pacing, AThreadWakesLessOftenTheMoreLinksItHas) {
  EXPECT_EQ(on_one_host(deep, 5, 32).interval, 1ms);
  EXPECT_EQ(on_one_host(wide, 10, 32).interval, 3ms);
  EXPECT_EQ(on_one_host(wide, 5, 32).interval, 4ms);
}

TEST(Pacing, ThreadsFollowTheLoadAsFarAsThereAreCores) {
  EXPECT_EQ(on_one_host(deep, 5, 32).threads, 1);
  EXPECT_EQ(on_one_host(deep, 1, 32).threads, 5);
  EXPECT_EQ(on_one_host(deep, 1, 2).threads, 2);
}

TEST(Pacing, AHeavyLoadHasReservesAsFarAsThereAreCores) {
  EXPECT_EQ(on_one_host(wide, 10, 32).reserves, 0);
  EXPECT_EQ(on_one_host(deep, 5, 32).reserves, 2);
  EXPECT_EQ(on_one_host(deep, 1, 32).reserves, 5);
  EXPECT_EQ(on_one_host(deep, 1, 6).reserves, 1);
  EXPECT_EQ(on_one_host(deep, 1, 2).reserves, 0);
}

}  // namespace
}  // namespace pluck

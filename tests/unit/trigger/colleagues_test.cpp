#include "trigger/election/colleagues.h"

#include <gtest/gtest.h>

#include "support/sim_config.h"
#include "trigger/election/slowness.h"
#include "unit/trigger/paths.h"

namespace pluck {
namespace {

void answer_all(Paths& paths, Colleagues& colleagues) {
  for (; !paths.probed.empty(); paths.probed.pop_back()) {
    ASSERT_TRUE(
        colleagues.on_message(paths.probed.back(), {Fitness::kind, encode(Fitness{}, newest_version)}));
  }
  for (; !paths.echoed.empty(); paths.echoed.pop_back()) {
    ASSERT_TRUE(colleagues.on_message(paths.echoed.back(), {Echo::kind, encode(Echo{}, newest_version)}));
  }
}

TEST(Colleagues, ACutIsOneHoldUpHoweverManyProbesItCatches) {
  const Config config{.nodes = sim_nodes({{Role::trigger, 3}})};
  Paths paths;
  Colleagues colleagues(paths, config, config.nodes.front());
  const auto run = [&](Duration length, bool is_cut) {
    for (const Instant end = paths.time + length; paths.time < end; paths.time += 1ms) {
      colleagues.step([](const Node& /*node*/) { return Probe{}; });
      if (!is_cut) {
        answer_all(paths, colleagues);
      }
    }
  };
  run(1s, false);
  EXPECT_EQ(colleagues.path_hold_ups(), 0ns);
  run(600ms, true);
  run(1ms, false);
  EXPECT_GT(colleagues.path_hold_ups(), 0ns);
  EXPECT_LE(colleagues.path_hold_ups(), HoldUps::most_for_one);
}

TEST(Colleagues, AnAnswerThatCameWhileTheNodeItselfWasHeldUpIsNoHoldUpOfThePath) {
  const Config config{.nodes = sim_nodes({{Role::trigger, 3}})};
  Paths paths;
  Colleagues colleagues(paths, config, config.nodes.front());
  const auto step = [&] { colleagues.step([](const Node& /*node*/) { return Probe{}; }); };
  for (const Instant end = paths.time + 1s; paths.time < end || paths.probed.empty(); paths.time += 1ms) {
    answer_all(paths, colleagues);
    step();
  }
  paths.time += 300ms;
  step();
  answer_all(paths, colleagues);
  EXPECT_EQ(colleagues.path_hold_ups(), 0ns);
}

TEST(Colleagues, TheTimeByWhichItsOwnRoundIsOverdueIsNoHoldUpOfThePath) {
  const Config config{.nodes = sim_nodes({{Role::trigger, 3}})};
  Paths paths;
  Colleagues colleagues(paths, config, config.nodes.front());
  const auto step = [&] { return colleagues.step([](const Node& /*node*/) { return Probe{}; }); };
  for (const Instant end = paths.time + 1s; paths.time < end || paths.probed.empty(); paths.time = step()) {
    answer_all(paths, colleagues);
  }
  // The probes have waited for one round, and the next is overdue, though not so long that none is timed.
  const Instant next_round = step();
  paths.time = next_round + 15ms;
  answer_all(paths, colleagues);
  EXPECT_EQ(colleagues.path_hold_ups(), 0ns);
}

TEST(Slowness, ANodeThatHasHandedOverRestsAndLongerEachTime) {
  const Config config{.nodes = sim_nodes({{Role::trigger, 3}})};
  Paths paths;
  const Colleagues colleagues(paths, config, config.nodes.front());
  const OwnPace pace(paths.time);
  Slowness slowness(paths, colleagues, pace);
  for (const Duration rest : {10s, 40s}) {
    slowness.begin_rest(1s);
    paths.time += rest - 1s;
    EXPECT_FALSE(slowness.own().is_willing);
    paths.time += 1s;
    EXPECT_TRUE(slowness.own().is_willing);
  }
}

}  // namespace
}  // namespace pluck

// Each cluster gets one record, or lies in dead time, whatever fails.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "format/configuration.h"
#include "self_trigger/cluster_search.h"
#include "unit/self_trigger/cluster_checker.h"

namespace pluck::sim {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

class SelfTrigger : public testing::TestWithParam<uint64_t> {
 protected:
  Trial& begin(Config config = self_triggered_config()) {
    spdlog::set_level(spdlog::level::off);
    config.simulation.seed = GetParam();
    trial_.emplace(GetParam(), std::move(config));
    checker_.emplace(*trial_);
    // The finders have their first slices when the run starts.
    trial_->cluster.start_all();
    trial_->run_for(3s);
    trial_->begin();
    trial_->run_for(2s);
    return *trial_;
  }

  const ClusterChecker& settle() {
    checker_->settle();
    EXPECT_THAT(trial_->findings.all(), testing::IsEmpty());
    EXPECT_GT(checker_->required(), 20);
    return *checker_;
  }

  /// Also in time that is dead for another cause, since those samples were still in the rings.
  void expect_nothing_left_out() {
    settle();
    for (const LoggedPage& page : trial_->ledger.pages()) {
      for (const RunEvent& event : page.events) {
        const auto* const logged = std::get_if<SearchGaps>(&event.what);
        EXPECT_TRUE(logged == nullptr || logged->gaps.empty() || !is_open(page.header.state.phase));
      }
    }
  }

  const Node& finder(uint32_t index) const { return trial_->node(Role::finder, index); }
  const Node& self_trigger(uint32_t index) const { return trial_->node(Role::self_trigger, index); }

  /// The leader reads the table from the text.
  void apply(const std::string& table) {
    Config next = trial_->config;
    next.source.text = "[hits]\nthreshold = 60\n" + table;
    trial_->command(Reconfigure{checksum_of(std::exchange(in_force_, next.source)), configured_by(next)});
  }

  void strike_at_random() {
    SimRandom& random = trial_->loop.random();
    Faults& faults = trial_->faults;
    const Duration length = random.spread(50ms, 9s);
    const Node& some_finder = finder(random.below(3));
    const Node& some_trigger = self_trigger(random.below(2));
    switch (random.below(9)) {
      case 0:
        return faults.crash(some_finder, length);
      case 1:
        return faults.pause(some_finder.id, length);
      case 2:
        return faults.knock_out(some_trigger, length);
      case 3:
        faults.crash(self_trigger(0), length);
        return faults.crash(self_trigger(1), random.spread(50ms, 9s));
      case 4:
        return faults.knock_out(trial_->leader(), length);
      case 5:
        return faults.power_off(some_finder.host, length);
      case 6:
        return apply(fmt::format("[self_trigger]\nmin_hits = {}\ngap = {}\nbefore = {}\nmax_rate_hz = {}\n",
                                 1 + random.below(3), 2'000'000 + random.below(8'000'000),
                                 random.below(9'000'000), random.one_of({3, 100})));
      default:
        return faults.cut(some_finder.id, some_trigger.id, length);
    }
  }

  std::optional<Trial> trial_;
  std::optional<ClusterChecker> checker_;
  ConfigSource in_force_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SelfTrigger, testing::Range<uint64_t>(1, 3),
                         testing::PrintToStringParamName());

TEST_P(SelfTrigger, DecidesAsSoonAsTheFindersHavePassedACluster) {
  Trial& trial = begin();
  const DetectorTime origin = trial.loop.clock() - trial.loop.elapsed();
  const DetectorTime from = trial.loop.clock();
  expect_nothing_left_out();
  for (const auto& [id, trigger] : trial.ledger.triggers()) {
    // A finder looks one block ahead, and works in slices of one. Each lasts 51 ms here.
    if (const Decision& decision = trigger.accepted.decision; decision.t > from) {
      EXPECT_LT(origin + trigger.submitted_at - decision.window().end, 2 * 52ms + 40ms);
    }
  }
}

TEST_P(SelfTrigger, LeavesNothingOutWhenAnyNodeDiesOrPausesForAMoment) {
  Trial& trial = begin(self_triggered_config(LinkLayout::striped));
  for (const Node* node : {&finder(1), &self_trigger(0), &self_trigger(1), &trial.leader()}) {
    trial.faults.crash(*node, 1500ms);
    trial.run_for(3s);
    trial.faults.pause(node->role == Role::trigger ? trial.leader().id : node->id, 1500ms);
    trial.run_for(3s);
  }
  trial.faults.crash(self_trigger(0), 1500ms);
  trial.faults.crash(self_trigger(1), 1500ms);
  trial.run_for(2s);
  expect_nothing_left_out();
}

TEST_P(SelfTrigger, LeavesTheLogToTheOneThatHearsAllFinders) {
  Trial& trial = begin(self_triggered_config(LinkLayout::striped));
  trial.faults.cut(finder(0).id, self_trigger(0).id, 12s);
  trial.run_for(12s);
  expect_nothing_left_out();
}

TEST_P(SelfTrigger, WithholdsWhatTheOtherMayHaveSeenMoreOf) {
  Config config = self_triggered_config(LinkLayout::striped);
  config.self_trigger.max_rate_hz = 3;
  Trial& trial = begin(config);
  trial.faults.cut(finder(0).id, self_trigger(0).id, 1min);
  trial.run_for(6s);
  trial.faults.power_off(finder(0).host, 2s);
  trial.faults.crash(self_trigger(1), 3s);
  trial.run_for(8s);
  settle();
}

TEST_P(SelfTrigger, DoubtsWhatItMutesAfterSlicesThatItHasMissed) {
  Config config = self_triggered_config();
  config.self_trigger.max_rate_hz = 3;
  Trial& trial = begin(config);
  for (int round = 0; round < 4; ++round) {
    trial.faults.cut(finder(1).id, self_trigger(0).id, 4300ms);
    trial.run_for(8s);
  }
  expect_nothing_left_out();
}

TEST_P(SelfTrigger, GoesOnWithoutADeadFinderAndCountsItsTime) {
  Trial& trial = begin();
  trial.faults.crash(finder(0), 12s);
  trial.run_for(12s);
  const ClusterChecker& checker = settle();
  EXPECT_THAT(checker.unsearched(0), AllOf(Ge(12s), Le(16s)));
  // Its neighbour is in doubt only until the terms skip it.
  EXPECT_THAT(checker.unsearched(2), AllOf(Ge(500ms), Le(2s)));
  EXPECT_LT(checker.unsearched(5), 300ms);
}

TEST_P(SelfTrigger, ASuccessorDoesNotTakeBackADeadFinder) {
  Trial& trial = begin();
  trial.faults.crash(finder(0), 1min);
  trial.run_for(7s);
  const Duration before = checker_->unsearched(2);
  for (const uint32_t index : {0, 1}) {
    trial.faults.crash(self_trigger(index), 300ms);
    trial.run_for(6s);
  }
  EXPECT_LT(checker_->unsearched(2), before + 300ms);
  settle();
}

TEST_P(SelfTrigger, MissesNoFinderWhileAllOfItsLinksAreExcluded) {
  Trial& trial = begin(self_triggered_config(LinkLayout::striped));
  const auto set_excluded = [&](bool excluded) {
    for (const LinkId link : trial.config.links_of_readout(0)) {
      trial.command(SetExcluded{{link, link + 1}, excluded});
    }
  };
  set_excluded(true);
  trial.run_for(4s);
  trial.faults.crash(finder(0), 1min);
  trial.run_for(12s);
  EXPECT_LT(checker_->unsearched(3), 100ms);
  set_excluded(false);
  trial.run_for(3s);
  trial.command(SetPhase{RunNumber{1}, RunPhase::paused});
  trial.run_for(1s);
  trial.command(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(1s);
  // What was undecided when they were included counts too: the 400 ms between two notes, and the lag.
  EXPECT_THAT(checker_->unsearched(3), AllOf(Ge(3s), Le(3600ms)));
}

TEST_P(SelfTrigger, CountsASkippedFindersTimeUntilItsLinksAreExcluded) {
  Trial& trial = begin(self_triggered_config(LinkLayout::striped));
  trial.faults.crash(finder(0), 1min);
  trial.run_for(8s);
  for (const uint32_t index : {0, 1}) {
    trial.faults.pause(self_trigger(index).id, 2500ms);
  }
  trial.run_for(2s);
  for (const LinkId link : trial.config.links_of_readout(0)) {
    trial.command(SetExcluded{{link, link + 1}, true});
  }
  trial.run_for(6s);
  trial.command(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.run_for(1s);
  EXPECT_THAT(checker_->unsearched(3), AllOf(Ge(10s), Le(10'500ms)));
}

TEST_P(SelfTrigger, DoesNotWaitForAFinderWhoseLinksAreAllDead) {
  Trial& trial = begin();
  trial.faults.crash(trial.node(Role::link, 0), 10s);
  trial.run_for(9s);
  EXPECT_TRUE(trial.ledger.state().search.value().terms.back().skipped.contains(0));
  trial.run_for(1s);
  settle();
}

TEST_P(SelfTrigger, CountsTheTimeInWhichBothWereDead) {
  Trial& trial = begin();
  trial.faults.crash(self_trigger(0), 10s);
  trial.faults.crash(self_trigger(1), 10s);
  trial.run_for(9s);
  EXPECT_GT(checker_->unsearched(0), 2s) << "it shows while the run is open";
  trial.run_for(1s);
  EXPECT_THAT(settle().unsearched(3), AllOf(Ge(4s), Le(7s)));
}

TEST_P(SelfTrigger, CountsEachRefusedClusterHoweverLateItsRefusalComes) {
  Config config = self_triggered_config();
  config.self_trigger.after = config.hold + 1s;
  Trial& trial = begin(config);
  trial.faults.delay(trial.leader().id, 40ms, 10s);
  trial.run_for(10s);
  EXPECT_THAT(checker_->decisions(cluster_type), testing::IsEmpty());
  apply("[self_trigger]");
  EXPECT_THAT(settle().unsearched(3), AllOf(Ge(100ms), Le(3s)));
}

TEST_P(SelfTrigger, TakesUpAChangedSettingBetweenTwoClusters) {
  Trial& trial = begin();
  for (const int gap : {3'000'000, 10'000'000, 5'000'000}) {
    apply(fmt::format("[self_trigger]\ngap = {0}\nbefore = {0}\n", gap));
    trial.faults.crash(self_trigger(gap % 2), 300ms);
    trial.run_for(2s);
  }
  expect_nothing_left_out();
  EXPECT_EQ(checker_->decisions(cluster_type).back().before, 5ms);
}

TEST_P(SelfTrigger, CountsTheTimeInWhichItWasOff) {
  Config config = self_triggered_config();
  config.self_trigger = {};
  Trial& trial = begin(config);
  for (const char* const table : {"[self_trigger]", "", "[self_trigger]"}) {
    apply(table);
    trial.run_for(10s);
  }
  EXPECT_THAT(settle().unsearched(0), AllOf(Ge(5s), Le(12s)));
}

TEST_P(SelfTrigger, GoesOnThroughPausesRollsAndNewRuns) {
  Trial& trial = begin();
  for (const Action& action : std::vector<Action>{
           SetPhase{RunNumber{1}, RunPhase::paused}, SetPhase{RunNumber{1}, RunPhase::running},
           RollRun{RunNumber{2}}, SetPhase{RunNumber{2}, RunPhase::stopped}}) {
    trial.command(action);
    trial.run_for(2s);
  }
  trial.run_for(40s);
  trial.command(StartRun{RunNumber{3}});
  const ClusterChecker& checker = settle();
  EXPECT_EQ(checker.unsearched(0, RunNumber{2}), 0s);
  EXPECT_EQ(checker.unsearched(0, RunNumber{3}), 0s);
}

TEST_P(SelfTrigger, TurnsEachBurstIntoOneDump) {
  Config config = self_triggered_config();
  config.self_trigger.dump_clusters = 12;
  config.self_trigger.dump_before = 500ms;
  config.self_trigger.dump_after = 1s;
  Trial& trial = begin(config);
  for (uint32_t round = 0; round < 8; ++round) {
    trial.faults.crash(self_trigger(round % 2), 500ms);
    trial.faults.cut(finder(round % 3).id, self_trigger(1 - round % 2).id, 700ms);
    trial.run_for(2s);
  }
  const std::vector<Decision> dumps = settle().decisions(burst_type);
  ASSERT_GE(dumps.size(), 3);
  for (size_t next = 1; next < dumps.size(); ++next) {
    EXPECT_TRUE(dumps[next].dump);
    EXPECT_GE(dumps[next].t, dumps[next - 1].window().end);
  }
}

TEST_P(SelfTrigger, DumpsOnePartOfABurstThatDoesNotFit) {
  Config config = self_triggered_config();
  config.storage_quota_bytes = 64U << 20;
  config.self_trigger.dump_clusters = 12;
  config.self_trigger.dump_before = 1s;
  config.self_trigger.dump_after = 289s;
  Trial& trial = begin(config);
  for (uint32_t round = 0; round < 2; ++round) {
    trial.run_for(4s);
    trial.faults.crash(self_trigger(round), 500ms);
  }
  trial.run_for(4s);
  const std::vector<Decision> dumps = checker_->decisions(burst_type);
  ASSERT_EQ(dumps.size(), 1);
  EXPECT_THAT(dumps[0].key, testing::EndsWith("-part"));
  EXPECT_TRUE(dumps[0].dump);
  EXPECT_EQ(dumps[0].before, 1s);
  EXPECT_THAT(dumps[0].after, AllOf(Ge(10s), Le(145s)));
}

TEST_P(SelfTrigger, NeedsNoRightClockOnItsHosts) {
  Config config = self_triggered_config();
  config.self_trigger.dump_clusters = 12;
  config.self_trigger.dump_before = 500ms;
  config.self_trigger.dump_after = 1s;
  Trial& trial = begin(config);
  for (const Duration error : {10min, -10min}) {
    for (const uint32_t index : {0, 1}) {
      trial.faults.skew_clock(self_trigger(index).host, error);
    }
    trial.run_for(1s);
    const size_t dumps = checker_->decisions(burst_type).size();
    trial.run_for(8s);
    EXPECT_GT(checker_->decisions(burst_type).size(), dumps) << seconds(error);
  }
  expect_nothing_left_out();
}

/// A leader that still speaks format 5 tells of no search, though its log has one.
TEST_P(SelfTrigger, GivesUpASearchThatHasPassedTimeWhichMayYetGetTerms) {
  Trial& trial = begin();
  SimWorld& world = trial.cluster.network.start(trial.cluster.network.add_client());
  const DetectorTime now = period_begin(trial.loop.clock());
  GapList gaps;
  ClusterSearch search(world, trial.config, now - 3s, gaps);
  ASSERT_TRUE(search.learn({}, now));
  while (search.position() < now) {
    search.step(now, [](const HitCluster& /*cluster*/, const SelfTriggerSettings& /*settings*/) {});
  }
  EXPECT_TRUE(search.learn({}, now));
  EXPECT_FALSE(search.learn({}, now - 2s));
  world.crash();
}

class SelfTriggerAtRandom : public SelfTrigger {};

/// PLUCK_SELF_TRIGGER_SEEDS asks for more.
uint64_t random_seeds() {
  const char* const asked = std::getenv("PLUCK_SELF_TRIGGER_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return asked != nullptr ? std::stoull(asked) : 12;
}
INSTANTIATE_TEST_SUITE_P(Seeds, SelfTriggerAtRandom, testing::Range<uint64_t>(1, 1 + random_seeds()),
                         testing::PrintToStringParamName());

TEST_P(SelfTriggerAtRandom, GivesNoClusterTwoRecordsAndHidesNoLoss) {
  Config config = self_triggered_config(GetParam() % 2 == 0 ? LinkLayout::striped : LinkLayout::by_module);
  config.self_trigger.max_rate_hz = GetParam() % 3 == 0 ? 3 : 100;
  Trial& trial = begin(config);
  for (int fault = 0; fault < 14; ++fault) {
    strike_at_random();
    trial.run_for(trial.loop.random().spread(200ms, 6s));
  }
  settle();
}

}  // namespace
}  // namespace pluck::sim

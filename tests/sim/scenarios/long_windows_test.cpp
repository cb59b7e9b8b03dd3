// Long windows that overlap, and a detector of the real one's shape.
#include "format/builder_messages.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using Attempts = std::vector<const Attempt*>;

class LongWindows : public Scenario {
 protected:
  /// Windows of `length` on any modules, that end `ahead` from when they are sent.
  Attempts send(Trial& trial, int count, Duration length, Duration ahead = 0s) {
    Attempts attempts;
    for (SimRandom& random = trial.loop.random(); count > 0; --count) {
      const auto modules = static_cast<uint32_t>(random.between(1, trial.config.detector.modules));
      attempts.push_back(&trial.submit(decision(RandomModules{modules}, ahead, length)));
      trial.run_for(1ms);
    }
    return attempts;
  }

  void expect_complete(const Attempts& attempts) {
    for (const Attempt* attempt : attempts) {
      ASSERT_EQ(answered(*attempt, 30s).complete, true) << attempt->decision.key;
    }
  }

  static Config slow_config() {
    Config config = small_config();
    config.detector.sample_period = 1ms;
    config.max_wait = 1min;
    return config;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LongWindows, testing::Values(1, 2));

uint64_t log_bytes(const Trial& trial) {
  uint64_t bytes = 0;
  for (const LoggedPage& page : trial.ledger.pages()) {
    bytes += page.ref.size;
  }
  return bytes;
}

TEST_P(LongWindows, AreFetchedOnceAndShareTheirListsOfPacks) {
  Config config = slow_config();
  config.detector.sample_period = 2ms;
  config.buffer = 4s;
  config.hold = 8s;
  Trial& trial = begin(config);
  trial.run_for(2s);
  Attempts attempts;
  for (int turn = 0; turn < 2000; ++turn) {
    for (int twice = 0; twice < 2; ++twice) {
      attempts.push_back(&trial.submit(decision(module(0), 0s, 3s)));
    }
    trial.run_for(2ms);
  }
  expect_complete(attempts);

  const Geometry& detector = config.detector;
  const uint64_t wanted = detector.module_bytes(
      detector.samples_in({attempts.front()->decision.window().begin, attempts.back()->decision.t}));
  EXPECT_EQ(trial.ledger.state().counts.bytes_fetched, wanted);
  // Had each record its own list, that would take a byte or two for each pack.
  uint64_t packs_named = 0;
  for (const auto& [id, trigger] : trial.ledger.triggers()) {
    packs_named += trigger.packs.size();
  }
  EXPECT_LT(log_bytes(trial), 2 * packs_named);
}

TEST_P(LongWindows, EachListsOnlyItsOwnPartOfAGap) {
  Config config = slow_config();
  config.simulation.faults = {{.link = LinkId{1}, .start = 1650ms, .length = 100ms},
                              {.link = LinkId{6}, .start = 2600ms, .length = 100ms}};
  Trial& trial = begin(config);
  const Attempts attempts = send(trial, 300, 1s);
  EXPECT_TRUE(
      std::ranges::any_of(attempts, [&](const Attempt* attempt) { return !gaps_of(*attempt).empty(); }));
}

TEST_P(LongWindows, ThatAreHandedBackLoseNothing) {
  Trial& trial = begin(slow_config());
  const Attempts before = send(trial, 100, 500ms, 300ms);
  accepted(*before.back());
  trial.faults.pause(trial.node(Role::readout, 0).id, 900ms);
  const Attempts during = send(trial, 100, 500ms);
  expect_complete(before);
  expect_complete(during);
}

TEST_P(LongWindows, ThatFollowAnExclusionShareNothingFromBeforeIt) {
  Trial& trial = begin(slow_config());
  const LinkRange links{LinkId{0}, LinkId{1}};
  carry_out(SetExcluded{links, true});
  // Its windows stay open for 47 ms.
  const Decision first = decision(AllModules{}, 0s, 1500ms);
  trial.submit(first);
  trial.run_for(10ms);
  trial.command(SetExcluded{links, false});
  trial.run_for(10ms);
  Decision second = first;
  second.key = "again";
  EXPECT_THAT(gaps_of(trial.submit(second)), testing::IsEmpty());
}

TEST_P(LongWindows, OfAnyLengthsAreWholeAndNameFewPacksThatTheyDoNotNeed) {
  Trial& trial = begin(slow_config());
  for (int stored = 0; stored < 100; ++stored) {
    trial.submit(decision(module(0)));
    trial.run_for(10ms);
  }
  Attempts attempts;
  for (const Duration length : {700ms, 1000ms, 520ms, 850ms}) {
    attempts.push_back(&trial.submit(decision(module(0), 0s, length)));
  }
  expect_complete(attempts);
  for (const Attempt* attempt : attempts) {
    EXPECT_LE(trial.ledger.find(attempt->trigger.value())->packs.size(), attempt->decision.before / 10ms + 2);
  }
}

TEST_P(LongWindows, OutliveTheReleaseOfAnEarlierRunWithTheSameSamples) {
  Trial& trial = begin(slow_config());
  const Decision first = decision(AllModules{}, 0s, 1900ms);
  trial.submit(first);
  trial.run_for(5ms);
  trial.command(RollRun{RunNumber{2}});
  trial.run_for(20ms);
  Decision second = first;
  second.key = "in the next run";
  const Attempt& later = answered(trial.submit(second));
  ASSERT_EQ(run_of(later.trigger.value()), RunNumber{2});
  trial.await("the first run to stop", [&] { return trial.ledger.state().draining.empty(); });
  carry_out(ReleaseRun{RunNumber{1}, trial.ledger.state().lineage.position({})});
  trial.run_for(3s);
  EXPECT_TRUE(trial.ledger.state().released.contains(RunNumber{1}));
}

class WholeDetector : public LongWindows {
 protected:
  Trial& begin_whole() {
    Config config = whole_detector_config(GetParam() % 2 == 0 ? LinkLayout::striped : LinkLayout::by_module);
    config.max_wait = 1min;
    return begin(config);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, WholeDetector, testing::Values(1, 2));

TEST_P(WholeDetector, SavesLongWindowsWithNoTakeover) {
  Trial& trial = begin_whole();
  const Epoch before = trial.office().epoch;
  expect_complete(send(trial, 100, 1500ms, 1500ms));
  EXPECT_EQ(trial.office().epoch, before);
}

/// The backlog is more than one step's budget, and its samples are in the hold areas only.
TEST_P(WholeDetector, KeepsTheClaimsOfABacklogThroughATakeover) {
  Trial& trial = begin_whole();
  const Duration stall = 4 * trial.config.ring_length();
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.pause(builder.id, stall);
  }
  Attempts attempts;
  for (int number = 0; number < 1200; ++number) {
    attempts.push_back(&trial.submit(decision(AllModules{}, 0s, trial.config.detector.sample_period)));
    trial.run_for(1ms);
  }
  accepted(*attempts.back());
  trial.run_for(2 * trial.config.ring_length());
  trial.faults.crash(trial.leader(), 100ms);
  expect_complete(attempts);
}

}  // namespace
}  // namespace pluck::sim

// The disks have little more room than the accepted triggers need, and their windows overlap many times over.
// Whatever goes on meanwhile, they are all saved, and the run stops.
#include "sim/tight_room.h"

#include "sim/configs.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

/// Windows of a second on module 0, which end in the two seconds after `from`. Returns whether any was taken.
bool send_ahead(Trial& trial, std::string_view name, DetectorTime from) {
  constexpr int count = 100;
  std::vector<const Attempt*> attempts;
  attempts.reserve(count);
  for (int number = 0; number < count; ++number) {
    attempts.push_back(&trial.submit({.key = fmt::format("{}{}", name, number),
                                      .t = from + number * 20ms,
                                      .before = 1s,
                                      .selector = ListedModules{{ModuleId{0}}}}));
  }
  trial.await("each to be accepted or refused", [&] {
    return std::ranges::all_of(attempts, [](const Attempt* one) { return one->trigger || one->refusal; });
  });
  return std::ranges::any_of(attempts, [](const Attempt* one) { return one->trigger.has_value(); });
}

TEST_P(Scenario, OnTightDisksTheSameWindowsAreTakenForOnlyAsManyRunsAsFit) {
  Trial& trial = begin(tight_config());
  const DetectorTime from = trial.loop.clock() + 7s;
  while (send_ahead(trial, fmt::format("run{}-", trial.ledger.state().run), from) &&
         trial.ledger.state().run < RunNumber{20}) {
    const RunNumber next = trial.ledger.state().run + 1;
    trial.command(RollRun{next});
    trial.await("the roll", [&] { return trial.ledger.state().run == next; });
  }
  EXPECT_GT(trial.ledger.state().run, RunNumber{2});
  EXPECT_LT(trial.ledger.state().run, RunNumber{20});
  require_all_to_fit(trial);
}

TEST_P(Scenario, OnTightDisksAStalledLinkTakesNoRoom) {
  Config config = tight_config();
  config.simulation.faults = {
      {.kind = LinkFault::Kind::stall, .link = LinkId{1}, .start = 1s, .length = 15s}};
  Trial& trial = begin(config);
  EXPECT_TRUE(send_ahead(trial, "k", trial.loop.clock() + 2s));
  require_all_to_fit(trial);
  EXPECT_LE(trial.ledger.state().counts.bytes_fetched, 1'000'000);
}

TEST_P(Scenario, OnTightDisksChangesOfExclusionsTakeNoRoom) {
  Trial& trial = begin(tight_config());
  EXPECT_TRUE(send_ahead(trial, "k", trial.loop.clock() + 1s));
  for (int change = 0; change < 150; ++change) {
    trial.command(SetExcluded{{LinkId{7}, LinkId{8}}, change % 2 == 0});
    trial.run_for(20ms);
  }
  require_all_to_fit(trial);
  EXPECT_LE(trial.ledger.state().counts.bytes_fetched, 2'000'000);
}

/// The record waits for a link while one leader follows another.
TEST_P(Scenario, OnTightDisksTakeoversTakeNoRoom) {
  Config config = small_config({.readouts = 1, .storage = 2});  // So there are no interim records.
  config.detector.channels = 15;
  config.storage_quota_bytes = 10U << 20;
  config.link_wait = 60s;
  config.simulation.faults = {
      {.kind = LinkFault::Kind::stall, .link = LinkId{1}, .start = 1s, .length = 30s}};
  Trial& trial = begin(config);
  const Attempt& attempt = trial.submit(decision(AllModules{}, 3s, 1500ms));
  trial.run_for(3s);
  EXPECT_TRUE(attempt.trigger);
  for (int takeover = 0; takeover < 12; ++takeover) {
    trial.run_for(2s);
    trial.faults.crash(trial.leader(), 100ms);
  }
  require_all_to_fit(trial);
}

/// A frame is far smaller than a block.
Config config_for_tiny_triggers() {
  Config config = tight_config(2);
  config.detector.channels = 1;
  config.storage_quota_bytes = 4U << 20;
  return config;
}

/// Each is stored in blocks of its own, long after it was accepted.
void send_tiny_triggers(Trial& trial, Duration ahead) {
  for (int number = 0; number < 1000; ++number) {
    trial.submit({.key = fmt::format("k{}", number),
                  .t = trial.loop.clock() + ahead,
                  .before = 100us,
                  .selector = ListedModules{{ModuleId{0}}}});
    trial.run_for(10ms);
  }
}

TEST_P(Scenario, OnTightDisksTinyTriggersThatAreSentAheadFit) {
  Trial& trial = begin(config_for_tiny_triggers());
  send_tiny_triggers(trial, 9s);
  require_all_to_fit(trial);
}

TEST_P(Scenario, OnTightDisksTinyTriggersOnALaggingLinkFit) {
  Config config = config_for_tiny_triggers();
  config.simulation.faults = {{.kind = LinkFault::Kind::clock_jump,
                               .link = LinkId{0},
                               .length = 1h,
                               .offset = -config.longest_lag() * 3 / 4}};
  Trial& trial = begin(config);
  trial.run_for(4s);
  send_tiny_triggers(trial, 0s);
  require_all_to_fit(trial);
}

/// More is asked for than fits, while runs are rolled, exclusions change, links stall and the leader dies.
TEST_P(Scenario, OnTightDisksAllThatIsAcceptedIsSavedWhateverGoesOn) {
  Config config = tight_config();
  SimRandom random(GetParam());
  for (const uint32_t link : {0, 1, 1}) {
    config.simulation.faults.push_back({.kind = LinkFault::Kind::stall,
                                        .link = LinkId{link},
                                        .start = random.between(3s, 12s),
                                        .length = random.between(1s, 3s)});
  }
  Trial& trial = begin(config);
  const uint64_t takeover = random.below(30);
  for (uint64_t turn = 0; turn < 30; ++turn) {
    trial.submit(decision(AllModules{}, random.between(0s, 3s), random.between(100ms, 1s)));
    send_ahead(trial, fmt::format("turn{}-", turn), trial.loop.clock() + random.between(-1s, 3s));
    if (turn == takeover) {
      trial.faults.crash(trial.leader(), 2s);
    } else if (random.chance(0.3)) {
      carry_out(RollRun{trial.ledger.state().run + 1});
    } else if (random.chance(0.3)) {
      carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, random.chance(0.5)});
    }
    trial.run_for(random.between(0s, 600ms));
  }
  require_all_to_fit(trial);
}

}  // namespace
}  // namespace pluck::sim

// A refusal needs the cause that it names, at its own time. Each test hands the checker a made-up one.
#include "sim/lost_disks.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using enum RefusalReason;

constexpr std::string_view full_hold = "module 0: readout backlog";

class RefusalExcuses : public Scenario {
 protected:
  bool is_justified(RefusalReason reason, Decision refused, std::string_view detail = "") {
    return trial.answers.refusals.is_justified({.decision = std::move(refused),
                                                .sent_at = trial.loop.elapsed(),
                                                .refusal = reason,
                                                .refusal_detail = std::string(detail)});
  }
  Decision dump() {
    Decision made = decision();
    made.dump = true;
    return made;
  }

  Trial& trial = begin();
};
INSTANTIATE_TEST_SUITE_P(Seeds, RefusalExcuses, testing::Values(1), testing::PrintToStringParamName());

TEST_P(RefusalExcuses, AnIdleClusterIsNeverBusy) {
  answered(trial.submit(decision()));
  for (const char* detail : {"backlog is full", "module 0: readout backlog", "storage is full",
                             "client backlog", "module 0: its readout host is going down", "other words"}) {
    EXPECT_FALSE(is_justified(busy, decision(), detail)) << detail;
  }
  EXPECT_FALSE(is_justified(busy, dump()));
}

TEST_P(RefusalExcuses, ALongWaitIsBusyOnlyForAWindowThatLeftTheBufferMeanwhile) {
  const Duration long_wait = trial.config.max_wait / 2;
  const auto is_excused = [&](Duration waited, Duration gone_for) {
    return trial.answers.refusals.is_justified(
        {.decision = decision(module(0), -trial.config.buffer - gone_for),
         .sent_at = trial.loop.elapsed() - waited,
         .refusal = busy,
         .refusal_detail = "client backlog"});
  };
  EXPECT_TRUE(is_excused(long_wait, 10ms));
  EXPECT_FALSE(is_excused(long_wait, -10ms));
  EXPECT_FALSE(is_excused(long_wait, long_wait + 10ms));
  EXPECT_FALSE(is_excused(long_wait / 2, 10ms));
}

TEST_P(RefusalExcuses, AFullHoldIsBusyOnlyForWhatDoesNotFitAndUntilItsTriggersAreSaved) {
  const Attempt& ahead = accepted(trial.submit(decision(module(0), 5s, 1500ms)));
  EXPECT_TRUE(is_justified(busy, decision(module(0), 0s, 1s), full_hold));
  EXPECT_FALSE(is_justified(busy, decision(module(0), 0s, 300ms), full_hold));
  EXPECT_FALSE(is_justified(busy, decision(module(0), 5s, 1s), full_hold));
  EXPECT_FALSE(is_justified(busy, decision(module(1), 0s, 1s), "module 1: readout backlog"));
  EXPECT_FALSE(is_justified(busy, decision(module(0), 0s, 1s), "backlog is full"));
  answered(ahead);
  trial.run_for(200ms);
  EXPECT_FALSE(is_justified(busy, decision(module(0), 3s, 1s), full_hold));
}

TEST_P(RefusalExcuses, DeadBuildersAreABacklogOnlyWhileATriggerWaitsForThem) {
  for (const Node& builder : trial.config.nodes_of(Role::builder)) {
    trial.faults.crash(builder, 3s);
  }
  const Attempt& waiting = accepted(trial.submit(decision()));
  EXPECT_FALSE(is_justified(busy, decision(), "backlog is full"));
  trial.run_for(2s);
  EXPECT_TRUE(is_justified(busy, decision(), "backlog is full"));
  answered(waiting);
  trial.run_for(200ms);
  EXPECT_FALSE(is_justified(busy, decision(), "backlog is full"));
}

TEST_P(RefusalExcuses, ASmallDiskExcusesNothingOnceItHasRoomAgain) {
  trial.faults.trouble_disk(StorageId{0}, Faults::DiskTrouble::small, 1h);
  EXPECT_TRUE(is_justified(too_large, dump()));
  EXPECT_TRUE(is_justified(busy, decision(), "storage is full"));
  trial.faults.heal();
  trial.run_for(3s);
  EXPECT_FALSE(is_justified(too_large, dump()));
  EXPECT_FALSE(is_justified(busy, dump()));
  EXPECT_FALSE(is_justified(busy, decision(), "storage is full"));
}

TEST_P(RefusalExcuses, AClockMovesOnlyTheLineOnItsOwnSideAndOnlyWhileItIsWrong) {
  for (const Duration offset : {60s, -60s}) {
    trial.faults.jump_clock(trial.node(Role::readout, 0).host, offset, 1s);
    EXPECT_EQ(is_justified(too_late, decision()), offset > 0s);
    EXPECT_EQ(is_justified(invalid, decision()), offset < 0s);
    trial.run_for(4s);
    EXPECT_FALSE(is_justified(too_late, decision()));
    EXPECT_FALSE(is_justified(invalid, decision()));
  }
}

TEST_P(RefusalExcuses, AStorageHostsClockMakesNothingTooLate) {
  trial.faults.jump_clock(trial.node(Role::storage, 0).host, 60s, 1s);
  EXPECT_FALSE(is_justified(too_late, decision()));
}

TEST(SalvageExcuses, NoChoiceIsNeededIfEveryFolderHasLostTheSamePages) {
  spdlog::set_level(spdlog::level::off);
  Trial trial(1, small_config({.storage = 2}));
  trial.begin();
  cut_power_and_rot(trial, 1);
  choice_after_rot(trial, 1, {.obstacle = "--from storage-1 for the later one"});
  EXPECT_THAT(trial.findings.all(), testing::ElementsAre(testing::StartsWith("refusals")));
}

}  // namespace
}  // namespace pluck::sim

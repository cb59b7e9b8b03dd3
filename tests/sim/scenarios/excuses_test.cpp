// The checkers have teeth: a fault excuses only what it can cause. Each test hands them a made-up loss.
#include "sim/loss.h"
#include "sim/scenarios/scenario.h"

namespace pluck::sim {
namespace {

using enum GapReason;
using testing::Contains;
using testing::StartsWith;

/// Times are moments of the trial.
struct MadeUpGap {
  GapReason reason = link_gap;
  Duration taken{};
  Duration announced{};
  Duration saved{};
  int64_t samples = 10;
  LinkId link{0};
};

class Excuses : public Scenario {
 protected:
  /// The fault comes at 10 s.
  Trial& begin_until_the_fault(Config config = small_config({.readouts = 1})) {
    trial_ = &begin(std::move(config));
    trial_->run_for(10s - trial_->loop.elapsed());
    return *trial_;
  }
  void jump_for_5s(Duration offset) {
    Trial& trial = begin_until_the_fault();
    trial.faults.jump_clock(trial.node(Role::readout, 0).host, offset, 5s);
    trial.run_for(6s);
  }
  /// For a trigger of which no client heard `accepted`.
  bool may_be_overwritten(Duration taken, Duration saved) const {
    return is_excused({overwritten, taken, saved, saved}, false, false);
  }
  bool is_excused(const MadeUpGap& gap, bool in_dump = false, bool is_announced = true) const {
    const DetectorTime origin = trial_->loop.clock() - trial_->loop.elapsed();
    const SampleIndex first = trial_->config.detector.sample_from(origin + gap.taken);
    LoggedTrigger trigger{.submitted_at = gap.announced - 1s,
                          .accepted_at = gap.announced,
                          .announced_at = is_announced ? std::optional(gap.announced) : std::nullopt,
                          .saved_at = gap.saved};
    trigger.accepted.decision.dump = in_dump;
    return trial_->gaps.is_excused(
        trigger, {.link = gap.link, .range = {first, first + gap.samples}, .reason = gap.reason});
  }

 private:
  Trial* trial_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Excuses, testing::Values(1), testing::PrintToStringParamName());

TEST_P(Excuses, ALeapAheadCostsTheTimesThatItSkipsAndNothingThatWasClaimed) {
  jump_for_5s(8s);
  EXPECT_TRUE(is_excused({link_gap, 12s, 12s, 13s}));
  EXPECT_TRUE(may_be_overwritten(9500ms, 11s));
  EXPECT_FALSE(is_excused({overwritten, 9500ms, 9600ms, 12s}));
  EXPECT_FALSE(is_excused({link_gap, 30s, 30s, 31s}));
  EXPECT_FALSE(is_excused({overwritten, 30s, 31s, 40s}));
  EXPECT_FALSE(is_excused({readout_unreachable, 12s, 12s, 20s}));
}

TEST_P(Excuses, ASmallLeadCostsNothingOnceItsNodeKnowsIt) {
  Trial& trial = begin_until_the_fault(small_config({.readouts = 3}));
  const Duration buffer = trial.config.buffer;
  trial.faults.jump_clock(trial.node(Role::readout, 0).host, 600ms, 5s);
  for (int number = 0; number < 30; ++number) {
    trial.submit({.key = "steady", .t = trial.loop.clock(), .before = 1ms, .selector = AllModules{}});
    trial.run_for(200ms);
  }
  EXPECT_TRUE(may_be_overwritten(10500ms - buffer, 10200ms));
  EXPECT_FALSE(may_be_overwritten(13300ms - buffer, 13s));
}

TEST_P(Excuses, AShortStepBackCostsOnlyTheGapBetweenThePasses) {
  jump_for_5s(-300ms);
  EXPECT_TRUE(is_excused({link_gap, 10s, 10s, 11s}));
  EXPECT_FALSE(is_excused({link_gap, 9800ms, 10500ms, 11s}));
  EXPECT_FALSE(is_excused({not_arrived, 10200ms, 10200ms, 14s}));
  EXPECT_FALSE(is_excused({link_gap, 15s, 15s, 16s}));
}

TEST_P(Excuses, ALongStepBackCostsNothingThatWasClaimed) {
  jump_for_5s(-1h);
  EXPECT_TRUE(is_excused({not_arrived, 12s, 12s, 13s}));
  EXPECT_FALSE(is_excused({overwritten, 9s, 9100ms, 12s}));
  EXPECT_FALSE(is_excused({link_gap, 9s, 9100ms, 20s}));
  EXPECT_FALSE(is_excused({not_arrived, 20s, 20s, 21s}));
}

TEST_P(Excuses, TwoStepsAtOnceCostOnlyUnclaimedSamplesNearThem) {
  Trial& trial = begin_until_the_fault();
  for (const Duration offset : {-300ms, 200ms}) {
    trial.faults.jump_clock(trial.node(Role::readout, 0).host, offset, 1s);
    trial.run_for(2s);
  }
  EXPECT_TRUE(is_excused({link_gap, 11s, 11s, 12s}));
  EXPECT_FALSE(is_excused({link_gap, 7800ms, 8s, 12s}));
  EXPECT_FALSE(is_excused({link_gap, 13300ms, 13300ms, 14s}));
  EXPECT_FALSE(is_excused({link_gap, 25s, 25s, 26s}));
}

TEST_P(Excuses, AStepOfALinksClockCostsNothingAfterItsReturn) {
  Config config = small_config({.readouts = 1});
  config.simulation.faults = {
      {.kind = LinkFault::Kind::clock_jump, .start = 5s, .length = 1s, .offset = 80ms}};
  begin_until_the_fault(std::move(config));
  EXPECT_TRUE(is_excused({link_gap, 5500ms, 5500ms, 7s}));
  EXPECT_FALSE(is_excused({link_gap, 6050ms, 6050ms, 7s}));
}

TEST_P(Excuses, ALinksReturnCostsACorrectionOnlyIfItsHostSteppedMeanwhile) {
  Config config = small_config({.readouts = 1});
  for (const Duration start : {10s, 20s}) {
    config.simulation.faults.push_back(
        {.kind = LinkFault::Kind::clock_jump, .link = LinkId{0}, .start = start, .length = 2s, .offset = 5s});
  }
  Trial& trial = begin_until_the_fault(config);
  trial.run_for(1s);
  trial.faults.jump_clock(trial.node(Role::readout, 0).host, 20ms, 500ms);
  trial.run_for(13s);
  EXPECT_TRUE(is_excused({link_gap, 12100ms, 12100ms, 13s}));
  EXPECT_FALSE(is_excused({link_gap, 12400ms, 12400ms, 13s}));
  EXPECT_FALSE(is_excused({link_gap, 22100ms, 22100ms, 23s}));
}

TEST_P(Excuses, ASlowClockIsNoSilence) {
  Trial& trial = begin_until_the_fault();
  trial.faults.slow_clock(trial.node(Role::readout, 0).host, 0.5, 5s);
  trial.run_for(6s);
  EXPECT_FALSE(is_excused({not_arrived, 11s, 11s, 14s}));
}

TEST_P(Excuses, ASlowClockCostsTwoFramesInARowAtMost) {
  Trial& trial = begin_until_the_fault();
  trial.faults.slow_clock(trial.node(Role::readout, 0).host, 0.9, 5s);
  trial.run_for(6s);
  EXPECT_TRUE(is_excused({link_gap, 12s, 12s, 13s, frame_samples}));
  EXPECT_FALSE(is_excused({link_gap, 12s, 12s, 13s, 2 * frame_samples + 1}));
}

/// Only the checker hears of the lead and of the lost memory.
TEST_P(Excuses, NewRingsCostOneSampleOfAModuleOnlyJustAfterAVeryShortReboot) {
  Trial& trial = begin_until_the_fault(small_config({.readouts = 2}));
  trial.gaps.note_skew(1, 500ms);
  trial.gaps.note_memory_lost(0, 10ms);
  EXPECT_TRUE(is_excused({link_gap, 10080ms, 10400ms, 11s, 1}));
  EXPECT_FALSE(is_excused({link_gap, 10080ms, 10400ms, 11s, 2}));
  EXPECT_FALSE(is_excused({link_gap, 10080ms, 10400ms, 11s, 1, LinkId{1}}));
  EXPECT_FALSE(is_excused({link_gap, 10400ms, 10400ms, 11s, 1}));
}

TEST_P(Excuses, AReadoutProcessThatIsOutCostsNothingThatWasClaimed) {
  Trial& trial = begin_until_the_fault();
  trial.faults.crash(trial.node(Role::readout, 0), 1500ms);
  EXPECT_TRUE(may_be_overwritten(9s, 11600ms));
  EXPECT_FALSE(may_be_overwritten(9s, 10500ms));
  EXPECT_FALSE(is_excused({overwritten, 9s, 11600ms, 14s}));
  EXPECT_FALSE(is_excused({overwritten, 9s, 9500ms, 14s}));
}

TEST_P(Excuses, ALeapAheadDoesNotEndADump) {
  jump_for_5s(60s);
  EXPECT_TRUE(is_excused({link_gap, 12s, 9s, 30s}, true));
  EXPECT_FALSE(is_excused({not_arrived, 25s, 9s, 14s}, true));
}

TEST_P(Excuses, APowerCutCostsADumpNothingThatWasSynced) {
  Trial& trial = begin_until_the_fault();
  trial.faults.power_off(trial.node(Role::readout, 0).host, 5s);
  carry_out(SetExcluded{{LinkId{0}, LinkId{1}}, true});
  for (const GapReason reason : {overwritten, readout_unreachable}) {
    EXPECT_TRUE(is_excused({reason, 9500ms, 4s, 20s}, true));
    EXPECT_FALSE(is_excused({reason, 6s, 4s, 20s}, true));
  }
}

TEST_P(Excuses, SilenceCostsNothingThatWasPromised) {
  Trial& trial = begin_until_the_fault();
  trial.faults.isolate(trial.node(Role::readout, 0).id, 10s);
  for (const bool in_dump : {false, true}) {
    EXPECT_TRUE(is_excused({readout_unreachable, 11s, 15s, 15s}, in_dump, false));
    EXPECT_EQ(is_excused({readout_unreachable, 11s, 15s, 15s}, in_dump), in_dump);
    EXPECT_FALSE(is_excused({readout_unreachable, 11s, 9s, 15s}, in_dump));
  }
}

TEST_P(Excuses, ALostDiskCostsADumpNothingThatCameLater) {
  begin_until_the_fault().gaps.note_only_copy_lost(0);
  EXPECT_TRUE(is_excused({overwritten, 9s, 4s, 30s}, true));
  EXPECT_FALSE(is_excused({overwritten, 9s, 4s, 30s, 100'000}, true));
}

TEST_P(Excuses, ALostDiskCostsOnlyTheWritersWhoseOnlyCopiesItHad) {
  Trial& trial = begin_until_the_fault(small_config({.readouts = 2}));
  trial.faults.lose_disk(StorageId{0}, Faults::DiskLoss::wiped, 100ms);
  trial.gaps.note_only_copy_lost(1);
  EXPECT_FALSE(is_excused({overwritten, 9s, 4s, 30s}, true));
}

TEST_P(Excuses, CutsCostADumpNothingWhileItsWriterHasItsOrderAndOneDisk) {
  Trial& trial = begin_until_the_fault(small_config({.readouts = 1, .storage = 2}));
  const NodeId writer = trial.node(Role::readout, 0).id;
  trial.faults.cut(trial.leader().id, writer, 10s);
  trial.faults.cut(writer, trial.node(Role::storage, 0).id, 10s);
  trial.faults.cut(trial.node(Role::builder, 0).id, trial.node(Role::storage, 1).id, 10s);
  EXPECT_FALSE(is_excused({overwritten, 12s, 4s, 30s}, true));
  trial.faults.cut(writer, trial.node(Role::storage, 1).id, 10s);
  EXPECT_TRUE(is_excused({overwritten, 12s, 4s, 30s}, true));
}

/// Only the checker hears that the run has stopped, and the trigger gets its record later.
TEST(Stop, MayNotComeBeforeARecordThoughAPageIsLost) {
  spdlog::set_level(spdlog::level::off);
  Trial trial(1, small_config());
  trial.begin();
  Loss loss(trial);
  const Attempt& open =
      trial.submit({.key = "open", .t = trial.loop.clock() + 3s, .before = 1ms, .selector = AllModules{}});
  trial.await("acceptance", [&] { return open.trigger.has_value(); });
  loss.lose_page(PageNumber{1});
  trial.answers.note_command(SetPhase{RunNumber{1}, RunPhase::stopped});
  trial.answers.check_command(SetPhase{RunNumber{1}, RunPhase::stopped}, {});
  loss.settle();
  EXPECT_THAT(trial.findings.all(), Contains(StartsWith("never dropped")).Times(2));
}

TEST(Incomplete, MayNotBeSaidBeforeThePackIsLost) {
  spdlog::set_level(spdlog::level::off);
  Trial trial(1, small_config());
  trial.begin();
  Loss loss(trial);
  const Attempt& saved =
      trial.submit({.key = "whole", .t = trial.loop.clock(), .before = 1ms, .selector = AllModules{}});
  ASSERT_TRUE(trial.await("the record", [&] { return saved.complete.has_value(); }));
  Attempt made_up = saved;
  made_up.complete = false;
  trial.answers.check(made_up);
  trial.run_for(1s);
  loss.lose_pack(trial.ledger.find(saved.trigger.value())->packs.front().blob);
  loss.settle();
  EXPECT_THAT(trial.findings.all(), testing::ElementsAre(StartsWith("answers")));
}

}  // namespace
}  // namespace pluck::sim

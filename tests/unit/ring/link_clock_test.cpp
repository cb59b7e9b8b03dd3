// One story for each rule of LinkClock. tests/unit/link/link_stories_test.cpp has random ones.
#include <gtest/gtest.h>

#include "unit/ring/paced_board.h"

namespace pluck {
namespace {

using Spans = std::vector<std::pair<int64_t, int64_t>>;
constexpr int64_t hour = 3'600'000;

struct LinkClockTest : testing::Test, HeapRings, PacedBoard {
  LinkClockTest() : HeapRings(real_links()), PacedBoard(static_cast<HeapRings&>(*this)) {}

  /// The timestamps that the ring has. The piece that completes a proof is kept, so the first is 192.
  Spans kept(int64_t from = -20'000) {
    Spans spans;
    for (const SampleRange range : readable(0, {start + from, start + from + 40'000}).ranges) {
      spans.emplace_back(range.begin - start, range.end - start);
    }
    return spans;
  }
  uint64_t counted(LinkCount count) { return ring(0).health()[count].value(); }
  Doubt doubt() { return ring(0).health().doubt(); }
  void run_with(int64_t clock_error, int64_t end) {
    error = clock_error;
    run_until(end);
  }
  void trust() {
    layout.clocks.in(memory).front().vouched_offset = ring(0).health().dropped_count_offset.load();
    layout.clocks.in(memory).front().trust_until = (host_at(sent).steady + 1s).time_since_epoch().count();
  }
};

TEST_F(LinkClockTest, ABootIsBelievedOnceItHasShownItsTimeAndRaisesNoAlarmBefore) {
  run_until(1000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}}));
  EXPECT_EQ(counted(LinkCount::samples_unproven), 192);
  EXPECT_EQ(counted(LinkCount::samples_misstamped), 0);
}

TEST_F(LinkClockTest, AStepAwayIsDroppedHoweverLongItLastsAndItsReturnIsKeptAtOnce) {
  run_until(1000);
  for (const int64_t step : {5L, -5L, 90L, -90L, 400L, -400L, hour, -hour}) {
    const int64_t away = sent;
    run_with(step, away + 3000);
    EXPECT_EQ(doubt(), Doubt::stepped);
    EXPECT_EQ(ring(0).health().dropped_offset(), step * 1ms);
    EXPECT_EQ(ring(0).written(), start + away);
    run_with(0, away + 3200);
    EXPECT_EQ(kept(away), (Spans{{away + 3000, away + 3200}}));
  }
}

TEST_F(LinkClockTest, ADelayHidesNoStepAhead) {
  run_until(1000);
  delay = 80;
  run_with(80, 4000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}}));
}

TEST_F(LinkClockTest, AStepTowardsTheHostIsACorrectionButOnlyToWithinReach) {
  run_with(-800, 1000);
  run_with(-400, 2000);
  run_with(-80, 3000);
  run_with(0, 4000);
  EXPECT_EQ(kept(), (Spans{{-608, 200}, {2304, 2920}, {3192, 4000}}));
}

TEST_F(LinkClockTest, AStepWithinTheSlackIsBelievedThoughItIsNoNearer) {
  run_until(1000);
  run_with(2, 2000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}, {1194, 2002}}));
}

TEST_F(LinkClockTest, RepeatsDoNotVote) {
  for (int repeat = 0; repeat < 100; ++repeat) {
    send(0, host_at(8));
  }
  EXPECT_EQ(kept(), Spans{});
}

TEST_F(LinkClockTest, StraysDelayANewTimeOnlyByTheirOwnVotes) {
  while (sent < 1000) {
    run_with(0, sent + 72);
    run_with(sent, sent + 8);
  }
  EXPECT_LE(kept().at(0).first, 256);
}

TEST_F(LinkClockTest, TheTrustedTimeOutvotesARivalThatComesBesideIt) {
  run_with(-80, 1000);
  while (sent < 3000) {
    run_with(0, sent + 8);
    run_with(-80, sent + 24);
  }
  EXPECT_EQ(counted(LinkCount::samples_misstamped), 504);
}

TEST_F(LinkClockTest, ABootsFirstTimeMayLagByTheLongestLagButNotLead) {
  run_with(-11'100, 1000);
  EXPECT_EQ(doubt(), Doubt::out_of_reach);
  reboot();
  run_with(120, 2000);
  EXPECT_EQ(kept(), Spans{});
  reboot();
  run_with(-10'000, 3000);
  EXPECT_EQ(kept(), (Spans{{-7616, -7000}}));
}

TEST_F(LinkClockTest, ARebootBringsBackALinkThatIsOutAndAnEarlierBootStaysOut) {
  run_until(1000);
  run_with(48, 2000);
  reboot();
  run_until(3000);
  --boot;
  booted = 0;
  run_with(0, 4000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}, {2432, 3048}}));
  EXPECT_EQ(doubt(), Doubt::count_went_back);
}

TEST_F(LinkClockTest, ADriftingBoardMayBeCorrected) {
  host_ppm = 80;
  run_until(600'000);
  run_with(48, 601'000);
  EXPECT_EQ(kept(599'000), (Spans{{599'000, 600'000}, {600'240, 601'048}}));
}

TEST_F(LinkClockTest, ABoardThatDriftsTooFarAheadIsDroppedAsEarly) {
  host_ppm = -10'000;
  run_until(11'000);
  EXPECT_EQ(ring(0).written(), start + 10'000);
  EXPECT_EQ(counted(LinkCount::samples_early), 1000);
}

TEST_F(LinkClockTest, StepsOfTheHostAloneCostNothingAndLeaveNoAllowance) {
  run_until(1000);
  for (const int64_t step : {-hour, 300L, hour, -5000L, 0L}) {
    host_error = step;
    run_until(sent + 400);
  }
  send(sent + 104, host_at(sent));
  EXPECT_EQ(kept(), (Spans{{192, 3000}}));
}

TEST_F(LinkClockTest, ALinkThatFollowsItsHostBackLeavesAGapBetweenThePassesAndMayReturn) {
  run_until(1000);
  host_error = -320;
  run_with(-320, 2000);
  host_error = 0;
  run_with(0, 3000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}, {1008, 1680}, {2192, 3000}}));
}

TEST_F(LinkClockTest, AnOperatorMayTrustAStepOnce) {
  run_until(1000);
  run_with(3000, 2000);
  trust();
  run_until(2400);
  run_with(4000, 3000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}, {5192, 5400}}));
}

TEST_F(LinkClockTest, TrustIsOnlyForTheOffsetThatWasShown) {
  run_until(1000);
  run_with(-300, 2000);
  trust();
  run_until(2096);
  run_with(-600, 2496);
  run_with(2000, 2896);
  EXPECT_EQ(kept(), (Spans{{192, 1000}}));
}

TEST_F(LinkClockTest, AnOperatorMayTrustACountThatHasBegunAgain) {
  run_until(2000);
  booted = sent;
  run_until(3000);
  EXPECT_EQ(doubt(), Doubt::count_went_back);
  trust();
  run_until(4000);
  EXPECT_EQ(kept(), (Spans{{192, 2000}, {3192, 4000}}));
}

TEST_F(LinkClockTest, TrustIsNotKeptForALaterTime) {
  run_until(1000);
  run_with(-400, 1100);
  trust();
  sent = 3000;
  run_with(-400, 4000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}}));
}

TEST_F(LinkClockTest, TrustDoesNotReachBeyondTheBuffer) {
  run_with(9000, 100);
  trust();
  run_with(9000, 1000);
  EXPECT_EQ(kept(), Spans{});
}

TEST_F(LinkClockTest, APieceThatOverlapsTheLastGivesItsNewSamples) {
  run_until(1000);
  send(996, host_at(1004));
  EXPECT_EQ(kept(), (Spans{{192, 1004}}));
  EXPECT_EQ(counted(LinkCount::samples_repeated), 4);
}

TEST_F(LinkClockTest, CountsAtTheEndOfTheirTypeDisturbNothing) {
  run_until(1000);
  booted = INT64_MAX;
  run_until(2000);
  booted = 0;
  run_until(3000);
  EXPECT_EQ(kept(), (Spans{{192, 1000}, {2000, 3000}}));
}

}  // namespace
}  // namespace pluck

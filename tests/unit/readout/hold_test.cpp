#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <thread>

#include "readout/hold_area.h"
#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

using enum GapReason;

Config one_module(uint32_t links) {
  Config config = small_detector();
  config.detector.modules = 1;
  config.detector.links_per_module = links;
  return config;
}

/// A hold area has 11 frames.
class HoldTest : public testing::Test, public ReadoutRig {};

TEST(HoldArea, ChargesDumpsWithNoMoreThanTheirRoom) {
  HeapRings rings;
  const HoldLayout layout(rings.config, rings.layout);
  std::vector<std::byte> memory(layout.size);
  HoldArea area(rings.layout, layout, memory, 0);
  area.charge_to_dumps({{at(0, 8 * 64)}});
  for (int64_t frame = 0; frame < 16; ++frame) {
    const SampleRange samples = at(frame * 64, (frame + 1) * 64);
    rings.write(0, samples);
    ASSERT_TRUE(area.rescue(frame_of(samples.begin), rings.ring(0)));
  }
  EXPECT_EQ(area.charge_to_dumps({{at(0, 16 * 64)}}), SampleSet{{at(11 * 64, 16 * 64)}});
  EXPECT_EQ(area.frames(), 11);
}

TEST_F(HoldTest, StartsAfreshFromDamagedBookkeeping) {
  const HoldLayout holds(config, layout);
  ClaimCounters& counters = holds.counters.in(hold_memory).front();
  for (SharedWord* word : {&counters.keep_size[1], &counters.first_claim, &counters.end_claim,
                           &holds.slots_used.in(hold_memory).front()}) {
    const int64_t begin = (time / 64 + 1) * 64;
    keep({at(begin, begin + 64)});
    *word = -7;
    restart();
    keep({at(begin, begin + 64)});
    run_until(time + 3000);
    EXPECT_EQ(fetch(on_link(0, begin, begin + 64)), complete);
  }
}

TEST_F(HoldTest, ClaimedFramesOutliveTheRingUntilTheClaimEnds) {
  run_until(300);
  keep({at(64, 192)});
  run_until(20'000);
  EXPECT_EQ(wake, never);
  EXPECT_EQ(fetch(on_link(1, 60, 200)), (Gaps{gap(1, 60, 64, overwritten), gap(1, 192, 200, overwritten)}));
  EXPECT_EQ(fetch(on_link(2, 64, 192)), Gaps{gap(2, 64, 192, overwritten)});
  keep({at(128, 192)});
  EXPECT_EQ(fetch(on_link(1, 64, 192)), Gaps{gap(1, 64, 128, overwritten)});
  keep({});
  EXPECT_EQ(metric("hold_used_ratio"), 0);
}

TEST_F(HoldTest, ClaimsThatComeAndGoCostNoCopyUntilTheyAreAsOldAsTheBuffer) {
  run_until(900);
  for (int64_t begin = 64; begin < 6400; begin += 64) {
    keep({at(begin, begin + 128)});
    run_until(time + 64);
  }
  EXPECT_EQ(metric("frames_held_total"), 0);
}

TEST_F(HoldTest, AClaimThatStandsIsCopiedAtHalfTheBuffer) {
  run_until(64);
  keep({at(64, 192)});
  run_until(550);
  EXPECT_EQ(metric("frames_held_total"), 0);
  run_until(700);
  EXPECT_EQ(metric("frames_held_total"), 4);
}

TEST_F(HoldTest, FetchesClaimsAreCopiedInTimeBesideAKeepThatStands) {
  run_until(900);
  keep({at(128, 192), at(640, 704)});
  for (const int64_t begin : {832, 0, 384}) {
    EXPECT_EQ(fetch(on_link(0, begin, begin + 64), Epoch{1}, TriggerId{1}), complete);
    run_until(time + 30);
  }
  run_until(5000);
  for (const int64_t begin : {0, 128, 384, 640, 832}) {
    EXPECT_EQ(fetch(on_link(0, begin, begin + 64)), complete) << begin;
  }
}

TEST_F(HoldTest, ALeaderThatSendsOnlyEmptyPartsHasNotFallenSilent) {
  run_until(200);
  Keep whole = next_keep({});
  whole.next_windows = config.detector.time_of(t0 + 200);
  ask<Kept>(whole);
  const auto send_part = [&](uint64_t epoch) {
    Keep part = next_keep({}, 0, epoch);
    part.changes = {.is_last = false};
    ask<Kept>(part);
    run_until(time + 100);
  };
  while (time < 2000) {
    send_part(1);
  }
  EXPECT_EQ(metric("frames_held_total"), 0);

  whole.serial = next_keep({}).serial;
  whole.next_windows = config.detector.time_of(t0 + 2048);
  ask<Kept>(whole);
  while (time < 5000) {
    send_part(2);
  }
  EXPECT_EQ(fetch(on_link(0, 2048, 2112)), complete);
}

TEST_F(HoldTest, ClaimedFramesAreCopiedWhenTheClockAndTheLinksGoBack) {
  run_until(200);
  keep({at(64, 192)});
  ASSERT_EQ(metric("frames_held_total"), 0);
  // By whole turns of the ring, so that the node has woken before the links come to the claimed slots.
  set_back = 6 * ring(0).slots() * frame_samples;
  run_until(12'000);
  EXPECT_EQ(fetch(on_link(0, 64, 192)), complete);
}

TEST(Hold, AStepOfTheClockAndTheLinksCostsNoClaimedFrameWhereverItLands) {
  for (int64_t frames = 20; frames < 46; ++frames) {
    for (const int64_t direction : {1, -1}) {
      ReadoutRig rig;
      rig.run_until(200);
      rig.keep({at(64, 192)});
      rig.set_back = direction * frames * frame_samples;
      rig.run_until(6000);
      EXPECT_EQ(rig.fetch(on_link(0, 64, 192)), complete) << "set back by " << rig.set_back;
    }
  }
}

TEST_F(HoldTest, AnOutageLosesNothingThoughTheOldestClaimKeepsChanging) {
  run_until(1024);
  for (int64_t begin = 128; begin < 1024; begin += 64) {
    keep({at(begin, begin + 64), at(1024, 1088)});
    run_until(time + 64);
  }
  away_for(900);
  EXPECT_EQ(fetch(on_link(0, 1024, 1088)), complete);
}

TEST_F(HoldTest, ASecondOutageSoonAfterARestartLosesNothing) {
  keep({at(0, 64)});
  run_until(400);
  away_for(400);
  run_until(time + 10);
  away_for(900);
  EXPECT_EQ(fetch(on_link(0, 0, 64)), complete);
}

TEST_F(HoldTest, ALateWindowIsSafeOnceItsClaimIsAcknowledged) {
  run_until(700);
  while (keep({at(0, 64)}, 1).through != TriggerId{1}) {
    ASSERT_LT(time, 1000);
    run_until(time + 10);
  }
  away_for(1000);
  EXPECT_EQ(fetch(on_link(0, 0, 64)), complete);
}

TEST_F(HoldTest, ALateWindowIsCopiedThoughTheLeaderSaysNoMore) {
  run_until(600);
  keep({at(0, 64)});
  run_until(900);
  away_for(900);
  EXPECT_EQ(fetch(on_link(0, 0, 64)), complete);
}

TEST_F(HoldTest, ALateWindowThatIsSavedAtOnceHoldsUpNoAcknowledgement) {
  run_until(700);
  EXPECT_EQ(keep({at(640, 704)}, 1).through, TriggerId{1});
  EXPECT_EQ(keep({at(0, 64)}, 2).through, TriggerId{1});
  run_until(800);
  EXPECT_EQ(keep({at(768, 832)}, 3).through, TriggerId{3});
  run_until(1200);
  EXPECT_EQ(metric("frames_held_total"), 0);
}

TEST_F(HoldTest, AStreamOfLateWindowsIsAcknowledgedOneKeepBehind) {
  run_until(704);
  for (uint64_t trigger = 1; trigger < 20; ++trigger) {
    EXPECT_EQ(keep({at(time - 704, time - 640)}, trigger).through, TriggerId{trigger - 1});
    run_until(time + 128);
  }
  EXPECT_EQ(metric("frames_held_total"), 0);
}

TEST_F(HoldTest, AStallHoldsUpNoAcknowledgement) {
  for (uint64_t trigger = 1; trigger < 20; ++trigger) {
    EXPECT_EQ(keep({at(0, 640)}, trigger).through, TriggerId{trigger});
    run_until(time + 100);
  }
}

TEST_F(HoldTest, ANewLeaderIsNotToldOfItsPredecessorsTriggers) {
  run_until(700);
  keep({}, 8);
  EXPECT_EQ(keep({at(0, 64)}, 9).through, TriggerId{8});
  EXPECT_EQ(keep({at(0, 64)}, 5, 2).through, TriggerId{});
  run_until(1000);
  EXPECT_EQ(keep({at(0, 64)}, 5, 2).through, TriggerId{5});
}

TEST(Hold, ALateWindowIsNotAcknowledgedWhileItIsBeingCopied) {
  constexpr uint32_t links = 32;
  ReadoutRig rig(one_module(links));
  rig.run_until(600);
  rig.keep({at(0, 64)}, 1);
  rig.paused = true;
  rig.run_until(900);
  rig.step_once();
  EXPECT_EQ(rig.keep({at(0, 64)}, 1).through, TriggerId{});
  EXPECT_EQ(rig.keep({at(0, 64)}, 1).through, TriggerId{1});
  EXPECT_EQ(rig.metric("frames_held_total"), links);
}

TEST_F(HoldTest, AnEmptiedHoldAreaStartsAgainFromItsFirstSlot) {
  const SharedWord& slots_used = HoldLayout(config, layout).slots_used.in(hold_memory).front();
  keep({at(0, 640)});
  run_until(5000);
  EXPECT_EQ(slots_used, 10);
  keep({});
  EXPECT_EQ(slots_used, 0);

  keep({at(5120, 5248)});
  run_until(10'000);
  restart();
  EXPECT_EQ(slots_used, 2);
  EXPECT_EQ(fetch(on_link(0, 5120, 5248)), complete);
}

TEST_F(HoldTest, AClaimThatComesInTheLastMomentIsCopiedAtOnce) {
  run_until(layout.slots * frame_samples);
  keep({at(0, 64)});
  paused = true;
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 64)), complete);
}

TEST(Hold, EveryLinkGetsItsTurnWhenEachStepIsSlow) {
  constexpr uint32_t links = 32;
  constexpr int64_t end = 40 * frame_samples;
  for (const bool keeps_come : {false, true}) {
    Config config = one_module(links);
    config.hold = 3s;
    ReadoutRig rig(config);
    rig.keep({at(0, end)});
    rig.paused = true;
    while (rig.time < 5000) {
      rig.run_until(rig.time + frame_samples);
      EXPECT_TRUE(!keeps_come || rig.hand_over(rig.next_keep({at(0, end)})));
      rig.step_once();
    }
    for (uint32_t link = 0; link < links; ++link) {
      EXPECT_EQ(rig.fetch(on_link(link, 0, end)), complete);
    }
  }
}

TEST(Hold, OneStepInTheRingsMarginIsEnough) {
  constexpr uint32_t links = 32;
  ReadoutRig rig(one_module(links));
  rig.keep({at(0, 256)});
  rig.paused = true;
  rig.run_until(1300);
  rig.step_once();
  rig.run_until(5000);
  for (uint32_t link = 0; link < links; ++link) {
    EXPECT_EQ(rig.fetch(on_link(link, 0, 256)), complete);
  }
}

TEST_F(HoldTest, AClaimMayLieInTheFuture) {
  keep({at(9984, 10'048)});
  run_until(15'000);
  EXPECT_EQ(fetch(on_link(0, 9984, 10'048)), complete);
}

TEST_F(HoldTest, ClaimsAndHeldFramesSurviveARestart) {
  run_until(2000);
  keep({at(1024, 1088), at(4096, 4160)});
  run_until(3000);
  fetch(on_link(2, 2950, 2960), Epoch{1}, TriggerId{5});
  restart();
  run_until(9000);
  restart();
  EXPECT_EQ(fetch({{LinkId{0}, LinkId{2}}, {at(1024, 1088), at(4096, 4160)}}), complete);
  EXPECT_EQ(fetch(on_link(2, 2950, 2960)), complete);
}

TEST_F(HoldTest, AFetchClaimsUntilAKeepCoversItsTriggerOrIsOfALaterEpoch) {
  run_until(200);
  fetch(on_link(0, 0, 10), Epoch{1}, TriggerId{9});
  fetch(on_link(0, 70, 80), Epoch{1}, TriggerId{5});
  keep({}, 4);
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 128)), complete);
  keep({}, 5);
  EXPECT_EQ(fetch(on_link(0, 0, 128)), Gaps{gap(0, 64, 128, overwritten)});
  keep({}, 0, 2);
  EXPECT_EQ(fetch(on_link(0, 0, 128)), Gaps{gap(0, 0, 128, overwritten)});
}

TEST_F(HoldTest, AnOutdatedKeepIsIgnoredEvenAfterARestart) {
  const Keep earlier = next_keep({}, 0, 2);
  keep({at(0, 64)}, 0, 2);
  restart();
  replies.clear();
  EXPECT_TRUE(deliver(earlier));
  EXPECT_TRUE(deliver(next_keep({}, 0, 1)));
  EXPECT_TRUE(replies.empty());
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 64)), complete);
}

TEST_F(HoldTest, TheKeepTakesRoomFromFetchesButNoMoreThanItNeeds) {
  run_until(704);
  fetch(on_link(0, 0, 704), Epoch{1}, TriggerId{9});
  run_until(3000);
  keep({at(2560, 2688)});
  run_until(9000);
  EXPECT_EQ(fetch(on_link(0, 2560, 2688)), complete);
  EXPECT_EQ(fetch(on_link(0, 0, 704)), Gaps{gap(0, 0, 128, overwritten)});
  EXPECT_TRUE(ask<Report>(AskReport{}).alarms.empty());
}

TEST_F(HoldTest, AKeepThatDoesNotFitRaisesAnAlarm) {
  keep({at(0, 768)});
  run_until(2000);
  EXPECT_EQ(ask<Report>(AskReport{}).alarms.size(), 1);
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 768)), Gaps{gap(0, 704, 768, overwritten)});
}

TEST_F(HoldTest, AClaimOfAllTimeIsNoEndlessWork) {
  run_until(500);
  keep({{SampleIndex{0}, t0 + 1'000'000'000}});
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 704)), complete);
}

TEST_F(HoldTest, AHeldGapKeepsItsReason) {
  keep({at(0, 256)});
  run_until(100);
  silent = {0};
  run_until(192);
  silent = {};
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 256)), Gaps{gap(0, 100, 192, link_gap)});
}

TEST_F(HoldTest, WhatALateLinkAddsToAHeldFrameIsHeldToo) {
  keep({at(0, 256)});
  run_until(100);
  silent = {0};
  run_until(1400);
  write(0, at(100, 1400));
  silent = {};
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 256)), complete);
}

TEST_F(HoldTest, FetchClaimsAreBounded) {
  run_until(200);
  for (int i = 0; i < 9000; ++i) {
    deliver(Fetch{1, Epoch{1}, TriggerId{9}, {on_link(0, 0, 1)}});
  }
  keep({}, 8);
  EXPECT_EQ(metric("fetch_claims_dropped_total"), 9000 - 8191);
  run_until(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 1)), complete);
}

int64_t any(int64_t end) {
  return *rc::gen::resize(100, rc::gen::inRange<int64_t>(0, end));
}

RC_GTEST_PROP(HoldProperty, WhatIsClaimedInTimeAndFitsIsNeverLost, ()) {
  ReadoutRig rig;
  rig.run_until(1000);
  SampleSet claimed;
  std::deque<SampleRange> windows;
  for (int round = 0; round < 20; ++round) {
    if (windows.size() == 3) {
      windows.erase(windows.begin() + any(3));
    }
    const int64_t begin = rig.time - 1000 + any(1500);
    windows.push_back(at(begin, begin + 1 + any(128)));
    claimed = {};
    for (const SampleRange window : windows) {
      claimed.add(whole_frames(window));
    }
    rig.keep(claimed.ranges);
    if (any(3) == 0) {
      rig.restart();
    }
    rig.run_until(rig.time + any(1000));
    for (const SampleRange window : windows) {
      RC_ASSERT(window.end > t0 + rig.time || rig.fetch({{LinkId{0}, LinkId{2}}, {window}}) == complete);
    }
  }
}

/// The buffer is long beside the ring's margin, which would otherwise cover the outages by itself.
RC_GTEST_PROP(HoldProperty, WhatIsAcknowledgedOutlastsOutagesOfHalfTheBuffer, ()) {
  Config config = one_module(1);
  config.buffer = 4s;
  ReadoutRig rig(config);
  rig.run_until(4000);
  std::map<uint64_t, SampleRange> unsaved;
  for (uint64_t trigger = 1; trigger <= 12; ++trigger) {
    if (unsaved.size() == 3) {
      unsaved.erase(std::next(unsaved.begin(), any(3)));
    }
    const int64_t begin = rig.time - 4000 + any(4500);
    unsaved[trigger] = at(begin, begin + 1 + any(128));
    SampleSet claimed;
    for (const auto& [id, window] : unsaved) {
      claimed.add(whole_frames(window));
    }
    TriggerId acknowledged;
    for (int64_t keeps = 1 + any(5); keeps > 0; --keeps) {
      rig.run_until(rig.time + any(100));
      acknowledged = rig.keep(claimed.ranges, trigger).through;
    }
    if (any(2) == 0) {
      std::erase_if(unsaved, [&](const auto& entry) { return TriggerId{entry.first} > acknowledged; });
      rig.away_for(2000);
    }
    for (const auto& [id, window] : unsaved) {
      RC_ASSERT(window.end > t0 + rig.time || rig.fetch({{LinkId{0}, LinkId{1}}, {window}}) == complete);
    }
  }
}

/// The node churns its claims and hold area in a child process, which is killed wherever it happens to be.
TEST_F(HoldTest, AKillAtAnyInstructionLosesNothingThatWasClaimed) {
  run_until(1600);
  fetch(on_link(0, 0, 64), Epoch{1}, TriggerId{1'000'000'000});
  keep({at(64, 128)});
  const size_t size = hold_memory.size();
  const Memory shared(static_cast<std::byte*>(
                          ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
                      size);
  std::ranges::copy(hold_memory, shared.begin());
  const std::vector<std::byte> rings_before = memory;

  for (uint64_t life = 1; life <= 200; ++life) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      ::alarm(10);
      restart_on(shared);
      for (uint64_t round = life * 1'000'000;; ++round) {
        const auto begin = static_cast<int64_t>(128 + round % 5 * 64);
        deliver(
            Keep{Epoch{1}, round, TriggerId{round}, {{ModuleId{0}, {at(64, 128), at(begin, begin + 128)}}}});
        fetch(on_link(0, begin + 128, begin + 130), Epoch{1}, TriggerId{round + 2});
      }
    }
    std::this_thread::sleep_for(2ms + life * 7us);
    ::kill(child, SIGKILL);
    int status = 0;
    ::waitpid(child, &status, 0);
    ASSERT_EQ(WTERMSIG(status), SIGKILL);

    std::ranges::copy(shared, hold_memory.begin());
    write(0, at(1600, 5000));
    restart();
    ASSERT_EQ(fetch(on_link(0, 0, 128)), complete);
    fetch(on_link(0, 128, 640));
    std::ranges::copy(rings_before, memory.begin());
  }
  ::munmap(shared.data(), size);
}

}  // namespace
}  // namespace pluck

// The rings' writers move claimed frames to the hold areas when the readout node has not.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "readout/claims.h"
#include "readout/hold_area.h"
#include "readout/hold_check.h"
#include "ring/claimed_frames.h"
#include "unit/readout/readout_rig.h"

namespace pluck {
namespace {

/// A hold area has 11 frames, and two slots to spare.
class LastResort : public testing::Test, public ReadoutRig {
 public:
  LastResort() {
    current.replace({hold_memory});
    writers_holds = &current;
  }
  HoldSlots slots() { return {current.layout(), hold_memory, 0}; }

  CurrentHolds current{HoldLayout(config, layout)};
};

TEST_F(LastResort, ClaimedFramesOutlastAnyOutageOfTheNode) {
  keep({at(64, 192), at(9984, 10'048)});
  away_for(20'000);
  EXPECT_EQ(fetch({{LinkId{0}, LinkId{2}}, {at(64, 192), at(9984, 10'048)}}), complete);
  EXPECT_EQ(fetch(on_link(0, 192, 256)), Gaps{gap(0, 192, 256, GapReason::overwritten)});
  EXPECT_EQ(fetch(on_link(2, 64, 128)), Gaps{gap(2, 64, 128, GapReason::overwritten)});
}

TEST_F(LastResort, TheWriterSeesEachNewClaimThoughItHasSearchedBefore) {
  const ClaimedFrames claimed = ClaimedFrames::by_keep(current.layout(), hold_memory, 0);
  const auto is_claimed = [&](int64_t sample) { return claimed.contains(frame_of(t0 + sample)); };
  EXPECT_FALSE(is_claimed(640));
  keep({at(640, 704)});
  EXPECT_TRUE(is_claimed(640));
  EXPECT_FALSE(is_claimed(64));
  keep({at(64, 128)});
  EXPECT_TRUE(is_claimed(64));
  EXPECT_FALSE(is_claimed(640));
}

/// The claim takes every slot, as those of triggers and dumps may together.
TEST_F(LastResort, WhatIsKeptForMissedClaimsLeavesRoomForALaterClaim) {
  run_until(1000);
  Keep last = next_keep({at(3200, 4800)});
  last.next_windows = config.detector.time_of(t0 + 1280);
  ask<Kept>(last);
  run_until(3000);
  away_for(5000);
  EXPECT_EQ(fetch(on_link(0, 3200, 4800)), complete);
}

TEST_F(LastResort, ALinkMayRunThroughItsWholeRingAtOnce) {
  run_until(64);
  silent = {0};
  keep({at(128, 704)});
  run_until(8000);
  write(0, at(64, 8000));
  EXPECT_EQ(fetch(on_link(0, 128, 704)), complete);
}

TEST_F(LastResort, TheWriterCopiesNothingThatTheNodeHas) {
  keep({at(0, 640)});
  run_until(5000);
  EXPECT_EQ(slots().handover().written, 0);
}

TEST_F(LastResort, AFrameThatTheNodeHoldsOnlyAPartOfIsHeldWholeAndOnce) {
  keep({at(0, 704)});
  run_until(660);
  silent = {0};
  run_until(1400);
  paused = true;
  write(0, at(660, 5000));
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart();
    EXPECT_EQ(fetch(on_link(0, 0, 704)), complete);
    EXPECT_EQ(metric("hold_used_ratio"), 1);
  }
}

TEST_F(LastResort, CopiesAreFreedThoughTheirClaimEndsBeforeTheNodeHasSeenThem) {
  for (int64_t begin = 0; begin < 20'000; begin += 3200) {
    keep({at(begin, begin + 704)});
    paused = true;
    run_until(begin + 3200);
    keep({});
    EXPECT_EQ(fetch(on_link(0, begin, begin + 64)), Gaps{gap(0, begin, begin + 64, GapReason::overwritten)});
    EXPECT_EQ(metric("hold_used_ratio"), 0);
  }
}

TEST_F(LastResort, WithAFullHoldAreaTheLinkGoesOnAndCopiesAgainOnceThereIsRoom) {
  keep({at(0, 1920), at(6400, 6464)});
  away_for(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 1920)), Gaps{gap(0, 1600, 1920, GapReason::overwritten)});
  EXPECT_EQ(fetch(on_link(0, 4000, 5000)), complete);
  keep({at(6400, 6464)});
  away_for(5000);
  EXPECT_EQ(fetch(on_link(0, 6400, 6464)), complete);
}

TEST_F(LastResort, ASlotThatADeadProcessWasFillingIsUsedAgain) {
  slots().word(0) = HoldSlots::writer_fills;
  slots().word(1) = HoldSlots::node_fills;
  current.layout().slots_used.in(hold_memory).front() = 2;
  restart();
  keep({at(0, 832)});
  away_for(5000);
  EXPECT_EQ(fetch(on_link(0, 0, 832)), complete);
}

/// Memory that child processes share.
class SharedBlock {
 public:
  explicit SharedBlock(size_t size)
      : memory(static_cast<std::byte*>(
                   ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
               size) {}
  SharedBlock(const SharedBlock&) = delete;
  SharedBlock& operator=(const SharedBlock&) = delete;
  ~SharedBlock() { ::munmap(memory.data(), memory.size()); }

  Memory memory;
};

template <class Work>
pid_t in_child(Work work) {
  const pid_t child = ::fork();
  PLUCK_CHECK(child >= 0);
  if (child == 0) {
    ::alarm(60);
    for (;;) {
      work();
    }
  }
  return child;
}

/// One link's writer and node as processes that race for the same frames, at full speed.
struct Race : testing::Test {
  /// Every eighth frame is claimed.
  static constexpr int64_t spacing = 8 * frame_samples;
  static constexpr int64_t claimed_frames = 2000;

  static Config detector() {
    Config config = small_detector();
    config.detector.modules = config.detector.links_per_module = 1;
    config.hold = claimed_frames * frame_samples * config.detector.sample_period;
    return config;
  }
  Race() { holds.replace({hold_block.memory}); }

  void write() {
    RingWriter writer(layout, ring_block.memory, 0, &holds);
    const uint64_t boot = writer.next_boot();
    for (SampleIndex next = std::max(ring.written(), t0); next < end; next = ring.written()) {
      const SampleRange range = first_frame_part({next, end});
      writer.write(next, {boot, static_cast<uint64_t>(next - t0)}, true_samples(config, LinkId{0}, range),
                   never_set(config.detector.time_of(range.end)));
    }
  }
  /// It aims at the frames that the writer is about to overwrite.
  void rescue() {
    HoldArea area(layout, holds.layout(), hold_block.memory, 0);
    for (;;) {
      const int64_t oldest = ring.written() - t0 - (ring.slots() - 2) * frame_samples;
      if (oldest >= 0 && oldest / spacing < claimed_frames) {
        area.rescue(frame_of(t0 + oldest / spacing * spacing), ring);
      }
    }
  }

  Config config = detector();
  RingLayout layout{config, 0};
  CurrentHolds holds{HoldLayout(config, layout)};
  SharedBlock ring_block{layout.size};
  SharedBlock hold_block{holds.layout().size};
  Ring ring{layout, ring_block.memory, 0};
  SampleIndex end = t0 + (claimed_frames + 10) * spacing;
};

TEST_F(Race, KillsOfEitherSideAtAnyInstructionLoseNoClaimedFrame) {
  std::vector<SampleRange> claimed;
  for (int64_t frame = 0; frame < claimed_frames; ++frame) {
    claimed.push_back(at(frame * spacing, frame * spacing + frame_samples));
  }
  ASSERT_TRUE(Claims(holds.layout(), hold_block.memory)
                  .replace({Epoch{1}, 1, TriggerId{1}, {{ModuleId{0}, claimed}}}));
  for (int life = 0; ring.written() < end; ++life) {
    const std::array children{in_child([&] { write(); }), in_child([&] { rescue(); })};
    for (const pid_t child : {children[life % 2], children[1 - life % 2]}) {
      std::this_thread::sleep_for(100us + life % 50 * 7us);
      ::kill(child, SIGKILL);
      int status = 0;
      ::waitpid(child, &status, 0);
      ASSERT_EQ(WTERMSIG(status), SIGKILL);
    }
    ASSERT_FALSE(empty_if_damaged(holds.layout(), config.detector, hold_block.memory));
  }
  HoldArea area(layout, holds.layout(), hold_block.memory, 0);
  std::vector<std::byte> held(layout.frame_bytes);
  for (const SampleRange range : claimed) {
    ASSERT_EQ(area.copy(range, held.data()), frame_samples);
    ASSERT_EQ(held, true_samples(config, LinkId{0}, range));
  }
}

}  // namespace
}  // namespace pluck

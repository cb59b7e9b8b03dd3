#include "link/packet_sorter.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

using Frames = std::vector<int64_t>;

constexpr Duration patience = 100ms;
constexpr Duration long_silence = 1s;
constexpr FrameIndex start{28'000'000'000};

struct SorterTest : testing::Test {
  void add(SampleRange range, LinkId values_of = LinkId{0}, Duration queued = {}) {
    const std::vector<std::byte> samples = true_samples(rings.config, values_of, range);
    const SampleCount count{boot, static_cast<uint64_t>(range.begin - samples_of(start).begin)};
    sorter.add({.count = count, .range = range, .samples = samples}, moment, queued);
  }
  void add(int64_t frame) { add(samples_of(start + frame)); }
  void add_in_time(int64_t frame) {
    const DetectorTime before = moment.clock;
    set_clock(21 + frame);
    pass(moment.clock - before);
    add(frame);
  }
  void pass(Duration time) {
    moment.steady += time;
    sorter.expire(moment);
  }
  /// Those of the 20 frames from `from` that are in the ring.
  Frames readable(int64_t from = 0) {
    Frames frames;
    for (int64_t frame = from; frame < from + 20; ++frame) {
      if (!rings.readable(0, samples_of(start + frame)).empty()) {
        frames.push_back(frame);
      }
    }
    return frames;
  }
  void set_clock(int64_t frame) {
    moment.clock = rings.config.detector.time_of(samples_of(start + frame).end);
  }
  uint64_t frames(LinkCount count) { return sorter.health()[count].value() / frame_samples; }

  /// Leaves frame 0 written and nothing held. The rings are simulated ones, so a boot needs no proof.
  void SetUp() override {
    set_clock(21);
    add(0);
    pass(long_silence);
  }

  HeapRings rings;
  PacketSorter sorter{rings.layout, rings.memory, 0, patience};
  HostTime moment;
  uint64_t boot = 1;
  int64_t second = rings.config.detector.frames_in(1s);
};

TEST_F(SorterTest, AnyOrderWithRepeatsGivesAllFrames) {
  Frames all(20);
  std::iota(all.begin(), all.end(), 0);
  Frames sent = all;
  sent.insert(sent.end(), all.begin(), all.end());
  std::ranges::shuffle(sent, std::mt19937(1));
  for (const int64_t frame : sent) {
    add(frame);
  }
  EXPECT_EQ(readable(), all);
  EXPECT_EQ(frames(LinkCount::samples_repeated), 21);
  EXPECT_EQ(frames(LinkCount::samples_written), 20);
}

TEST_F(SorterTest, EachHoleIsWaitedForOnceAndThenStays) {
  add(2);
  pass(patience - 1ns);
  add(5);
  add(6);
  EXPECT_EQ(readable(), (Frames{0}));
  pass(1ns);
  add(1);
  add(3);
  EXPECT_EQ(readable(), (Frames{0, 2, 3}));
  pass(patience);
  EXPECT_EQ(readable(), (Frames{0, 2, 3, 5, 6}));
  EXPECT_EQ(frames(LinkCount::samples_lost), 2);
  EXPECT_EQ(frames(LinkCount::samples_late), 1);
}

TEST_F(SorterTest, ALinksLastPacketIsKeptAlsoAfterAHole) {
  add(2);
  pass(long_silence);
  EXPECT_EQ(readable(), (Frames{0, 2}));
}

TEST_F(SorterTest, AHoleIsGivenUpWhenNoMoreCanBeHeld) {
  set_clock(10'000);
  for (int64_t frame = 2; frame < 2'000; ++frame) {
    add(frame);
  }
  EXPECT_EQ(readable(1'997), (Frames{1'997, 1'998, 1'999}));
  EXPECT_EQ(frames(LinkCount::samples_lost), 1);
}

TEST_F(SorterTest, AWildTimestampDisturbsNothing) {
  add(1'000'000);
  add(1);
  EXPECT_EQ(readable(), (Frames{0, 1}));
  EXPECT_EQ(frames(LinkCount::samples_early), 1);
}

TEST_F(SorterTest, APacketThatCameTooEarlyIsDroppedHoweverLongItWasQueued) {
  set_clock(100);
  add(samples_of(start + 100), LinkId{0}, 1s);
  EXPECT_EQ(frames(LinkCount::samples_early), 1);
}

TEST_F(SorterTest, NorIsABootBelievedForHavingBeenQueued) {
  set_clock(100);
  ++boot;
  add(samples_of(start + 100), LinkId{0}, 1s);
  EXPECT_EQ(readable(90), Frames{});
}

TEST_F(SorterTest, WhileTwoBoardsContradictEachOtherNothingIsWritten) {
  add(samples_of(start), LinkId{1});
  add(samples_of(start), LinkId{1});
  for (int64_t frame = 1; frame <= second + 2; ++frame) {
    add_in_time(frame);
  }
  EXPECT_EQ(frames(LinkCount::samples_written), 3);
  EXPECT_EQ(readable(second - 10), (Frames{second + 1, second + 2}));
}

TEST_F(SorterTest, AContestOutlastsAPause) {
  add(samples_of(start), LinkId{1});
  add(samples_of(start), LinkId{1});
  pass(2 * long_silence);
  for (int64_t frame = 1; frame < 7; ++frame) {
    add(samples_of(start + frame), LinkId{1});
  }
  EXPECT_EQ(frames(LinkCount::samples_written), 1);
}

TEST_F(SorterTest, AContestIsSeenToGoOnThoughTheRingHasNothingOfIt) {
  add(samples_of(start), LinkId{1});
  add(samples_of(start), LinkId{1});
  for (int64_t frame = 1; frame < 3 * second; ++frame) {
    add_in_time(frame);
    add(samples_of(start + frame), LinkId{1});
  }
  EXPECT_EQ(frames(LinkCount::samples_written), 1);
}

TEST_F(SorterTest, WhatIsHeldIsWrittenBeforeANewBootIsBelieved) {
  add(2);
  ++boot;
  add(4);
  EXPECT_EQ(readable(), (Frames{0, 2, 4}));
}

TEST_F(SorterTest, OverlappingPacketsOfAnyLengthGiveEachSampleOnce) {
  const SampleIndex first = samples_of(start + 1).begin;
  for (const Range<int64_t> part :
       {Range<int64_t>{30, 41}, {50, 60}, {20, 30}, {20, 100}, {0, 11}, {5, 25}, {100, 130}}) {
    add({first + part.begin, first + part.end});
  }
  pass(long_silence);
  EXPECT_EQ(rings.readable(0, {first, first + 200}).ranges, (std::vector<SampleRange>{{first, first + 130}}));
}

TEST_F(SorterTest, ARepeatWithOtherValuesIsToldFromATrueOneAndLeavesAGap) {
  add(0);
  add(1);
  add(samples_of(start + 1), LinkId{1});
  add(2);
  add(3);
  add(5);
  add(samples_of(start + 5), LinkId{1});
  add(4);
  EXPECT_EQ(readable(), (Frames{0, 1, 3}));
  EXPECT_EQ(frames(LinkCount::samples_repeated), 3);
  EXPECT_EQ(frames(LinkCount::samples_misstamped), 2);
}

}  // namespace
}  // namespace pluck

#include "ring/ring_writer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

constexpr SampleIndex t0{1'800'000'000'000};
constexpr int64_t hour = 3'600'000;

SampleRange at(int64_t begin, int64_t end) {
  return {t0 + begin, t0 + end};
}

class RingWriterTest : public testing::Test, public HeapRings {
 public:
  DetectorTime time_at(int64_t sample) const { return config.detector.time_of(t0 + sample); }
};

TEST_F(RingWriterTest, SamplesAreReadableBeforeTheirFrameIsFull) {
  write(0, at(0, 5));
  EXPECT_EQ(readable(0, at(-64, 128)), SampleSet{{at(0, 5)}});
  write(0, at(5, 70));
  EXPECT_EQ(readable(0, at(-64, 128)), SampleSet{{at(0, 70)}});
  EXPECT_TRUE(readable(1, at(-64, 128)).empty());
}

TEST_F(RingWriterTest, ALossCostsTheRestOfItsFrame) {
  write(0, at(0, 10));
  write(0, at(11, 100));
  EXPECT_EQ(readable(0, at(0, 128)), (SampleSet{{at(0, 10), at(64, 100)}}));
  EXPECT_EQ(ring(0).why_missing(t0 + 20), GapReason::link_gap);
}

TEST_F(RingWriterTest, TheWholeRingLengthIsReadableAtEveryMoment) {
  const int64_t length = config.ring_length() / config.detector.sample_period;
  write(0, at(0, 3000));
  for (int64_t end = 3001; end < 3200; ++end) {
    write(0, at(end - 1, end));
    ASSERT_EQ(readable(0, at(end - length, end)), SampleSet{{at(end - length, end)}});
  }
}

TEST_F(RingWriterTest, TimeBeforeTheLinkStartedIsALinkGapHoweverOld) {
  write(0, at(0, 5000));
  EXPECT_EQ(ring(0).why_missing(t0 - 1), GapReason::link_gap);
  EXPECT_EQ(ring(0).why_missing(t0), GapReason::overwritten);
}

TEST_F(RingWriterTest, ALongSilenceIsALinkGapHoweverOld) {
  write(0, at(0, 100));
  write(0, at(6400, 12800));
  EXPECT_EQ(ring(0).why_missing(t0 + 99), GapReason::overwritten);
  EXPECT_EQ(ring(0).why_missing(t0 + 100), GapReason::link_gap);
  EXPECT_EQ(ring(0).why_missing(t0 + 6399), GapReason::link_gap);
  EXPECT_EQ(ring(0).why_missing(t0 + 6400), GapReason::overwritten);
}

TEST_F(RingWriterTest, ALinkClockFarAheadChangesNothing) {
  write(0, at(0, 1024));
  write(0, at(hour, hour + 5000), time_at(1024));
  write(0, at(1024, 1100));
  EXPECT_EQ(readable(0, at(0, 2000)), SampleSet{{at(0, 1100)}});
}

TEST_F(RingWriterTest, TimestampsAtTheEndsOfTheirTypeAreDropped) {
  const std::vector<std::byte> samples(600);
  RingWriter writer(layout, memory, 0);
  writer.write(SampleIndex{std::numeric_limits<int64_t>::max()}, {}, samples, never_set(time_at(0)));
  writer.write(SampleIndex{std::numeric_limits<int64_t>::min()}, {}, samples, never_set(time_at(0)));
  EXPECT_EQ(ring(0).written(), SampleIndex{0});
}

TEST_F(RingWriterTest, TheWriterReturnsWithAHostClockThatLeaptAhead) {
  write(0, at(0, 640));
  write(0, at(hour, hour + 128));
  write(0, at(768, 1024));
  EXPECT_EQ(readable(0, at(512, 2000)), (SampleSet{{at(512, 640), at(768, 1024)}}));

  SampleSet filled;
  write(0, at(hour - 128, hour + 256), never_set(time_at(hour + 256)),
        [&](SampleRange part, Memory /*room*/) { filled.add(part); });
  EXPECT_EQ(filled, (SampleSet{{at(hour - 128, hour - 64), at(hour + 192, hour + 256)}}));
}

TEST_F(RingWriterTest, LeapsOfTheClockOverwriteOnlyTheOldestFrames) {
  const int64_t lap = layout.slots * frame_samples;
  write(0, at(0, lap));
  write(0, at(hour, hour + 128));
  write(0, at(-hour, 64 - hour));
  write(0, at(lap + 192, lap + 256));
  EXPECT_EQ(readable(0, at(0, 2 * lap)), (SampleSet{{at(256, lap), at(lap + 192, lap + 256)}}));
  EXPECT_EQ(readable(0, at(hour, hour + lap)), SampleSet{{at(hour, hour + 128)}});
  EXPECT_EQ(readable(0, at(-hour, lap - hour)), SampleSet{{at(-hour, 64 - hour)}});
}

TEST_F(RingWriterTest, AWriterKilledJustAfterStampingIsNotRepeated) {
  write(0, at(0, 30));
  layout.written.in(memory)[0] = (t0 + 10).value;
  SampleSet filled;
  write(0, at(10, 40), never_set(time_at(40)), [&](SampleRange part, Memory /*room*/) { filled.add(part); });
  EXPECT_EQ(filled, SampleSet{{at(30, 40)}});
}

TEST_F(RingWriterTest, AWriterPausedInMidFrameShowsNeitherTheOldFrameNorTheNew) {
  const int64_t lap = layout.slots * frame_samples;
  write(0, at(0, lap));
  int pauses = 0;
  write(0, at(lap, lap + 64), never_set(time_at(lap + 64)), [&](SampleRange, Memory room) {
    std::ranges::fill(room.first(room.size() / 2), std::byte{0xff});
    EXPECT_EQ(readable(0, at(0, lap + 64)), SampleSet{{at(64, lap)}});
    EXPECT_EQ(ring(0).why_missing(t0), GapReason::overwritten);
    ++pauses;
  });
  EXPECT_EQ(pauses, 1);
}

TEST_F(RingWriterTest, TheHostsClockIsShiftedByTheClockOffset) {
  const auto leave_as_is = [](SampleRange /*part*/, Memory /*room*/) {};
  write(0, at(0, 64), never_set(time_at(63) - 37s), leave_as_is);
  EXPECT_EQ(ring(0).written(), SampleIndex{0});
  EXPECT_EQ(ring(0).health().dropped_offset(), 37s);
  RingLayout on_tai = layout;
  on_tai.clock_offset = 37s;
  RingWriter(on_tai, memory, 0).write(at(0, 64), {}, never_set(time_at(63) - 37s), leave_as_is);
  EXPECT_EQ(ring(0).written(), t0 + 64);
}

TEST_F(RingWriterTest, ASourceThatScreensAndPutsMovesToNewRings) {
  CurrentRings current(layout);
  current.replace({.memory = memory});
  RingWriter writer(current, 0, nullptr);
  const auto send = [&](int64_t begin, int64_t end) {
    for (int64_t next = begin; next < end; next += 64) {
      const SampleRange piece = at(next, next + 64);
      const HostTime now = never_set(time_at(next + 64));
      if (writer.screen(piece, {1, static_cast<uint64_t>(next)}, now, {}, [] {}) ==
          LinkClock::Verdict::kept) {
        writer.put(piece.begin, true_samples(config, LinkId{0}, piece), now);
      }
    }
  };
  send(0, 640);
  current.replace({.memory = memory, .is_released = true});
  send(640, 1280);
  HeapRings fresh;
  current.replace({.memory = fresh.memory});
  send(1280, 1920);
  EXPECT_EQ(ring(0).written(), t0 + 640);
  EXPECT_EQ(fresh.readable(0, at(1600, 1920)), SampleSet{{at(1600, 1920)}});
}

RC_GTEST_PROP(RingWriterProperty, NoTimestampIsWrittenTwiceWhateverTheClocksDo,
              (const std::vector<uint8_t>& lengths)) {
  HeapRings rings;
  SampleSet filled;
  int64_t true_time = 0;
  for (const int64_t length : lengths) {
    const int64_t host_error = *rc::gen::element<int64_t>(0, 0, 0, -70, 300, -2000, 2000, 5000, -hour, hour) *
                               *rc::gen::element(1, 1, 2, 3);
    const int64_t link_error = *rc::gen::element<int64_t>(0, 0, 0, -100, 64, hour);
    const int64_t begin = true_time + host_error + link_error;
    true_time += length;
    rings.write(0, at(begin, begin + length),
                never_set(rings.config.detector.time_of(t0 + true_time + host_error)),
                [&](SampleRange part, Memory room) {
                  RC_ASSERT(!filled.overlaps(part));
                  filled.add(part);
                  simulate_samples({}, rings.config.detector, LinkId{0}, part, room);
                });
  }
  for (const SampleRange range : filled.ranges) {
    RC_ASSERT((rings.readable(0, whole_frames(range)) - filled).empty());
  }
}

}  // namespace
}  // namespace pluck

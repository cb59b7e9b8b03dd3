// What a ring's writer does after its host's clock has been set back.
#include <gtest/gtest.h>

#include "ring/ring_writer.h"
#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

constexpr SampleIndex t0{1'800'000'000'000};
constexpr int64_t hour = 3'600'000;

SampleRange at(int64_t begin, int64_t end) {
  return {t0 + begin, t0 + end};
}

class ClockStep : public testing::Test, public HeapRings {
 public:
  DetectorTime time_at(int64_t sample) const { return config.detector.time_of(t0 + sample); }
  /// The true time is that of the sample, and the host's clock is behind it by so many.
  HostTime host_at(int64_t sample, int64_t behind = 0) const {
    return {time_at(sample - behind), Instant{1h + sample * 1ms}};
  }
  /// The link sends frame after frame, each as its true time ends, and stamps them `back` samples too early.
  void send(RingWriter& writer, Range<int64_t> samples, int64_t host_behind, int64_t back = 0) {
    for (int64_t first = samples.begin; first < samples.end; first += frame_samples) {
      const SampleRange range = at(first - back, first - back + frame_samples);
      writer.write(range.begin, true_samples(config, LinkId{0}, range),
                   host_at(first + frame_samples, host_behind));
    }
  }
  void set_reuse_mark(int64_t sample) { layout.reuse_mark.in(memory).front() = (t0 + sample).value; }

  /// Leaves the link at sample 128, an hour ahead of its host.
  void set_host_back_under_link() {
    RingWriter writer(layout, memory, 0);
    send(writer, {0, 64}, 0);
    send(writer, {64, 128}, hour);
  }
};

TEST_F(ClockStep, ANewWriterGoesOnWithALinkThatKeepsItsOwnTime) {
  set_host_back_under_link();
  write(0, at(640, 704), host_at(704, hour));
  EXPECT_EQ(readable(0, at(0, 1024)), (SampleSet{{at(0, 128), at(640, 704)}}));
  write(0, at(6400, 6464), host_at(768, hour));
  EXPECT_EQ(ring(0).written(), t0 + 704);
}

TEST_F(ClockStep, ALinkThatPausedDuringTheStepGoesOn) {
  RingWriter writer(layout, memory, 0);
  send(writer, {0, 64}, 0);
  EXPECT_EQ(writer.limit(at(5000, 5064), host_at(5064, hour)), t0 + 5164);
}

TEST_F(ClockStep, AStrayTimestampFromLongAgoDoesNotEndTheAllowance) {
  set_host_back_under_link();
  RingWriter(layout, memory, 0).limit(at(-2 * hour, 64 - 2 * hour), host_at(128, hour));
  write(0, at(128, 192), host_at(192, hour));
  EXPECT_EQ(ring(0).written(), t0 + 192);
}

TEST_F(ClockStep, ADelayDoesNotEndTheAllowanceHoweverLongItLasts) {
  RingWriter writer(layout, memory, 0);
  send(writer, {0, 640}, 0);
  send(writer, {640, 1280}, 320);
  send(writer, {1600, 32'000}, 320, 320);
  send(writer, {32'000, 32'640}, 320);
  EXPECT_EQ(readable(0, at(32'000, 32'640)), SampleSet{{at(32'000, 32'640)}});
}

TEST_F(ClockStep, AStrayPacketWithTheHostsTimeChangesNothing) {
  RingWriter writer(layout, memory, 0);
  send(writer, {0, 64}, 0);
  for (int64_t first = 64; first < 1024; first += 64) {
    send(writer, {first, first + 64}, hour, hour);
    send(writer, {first, first + 64}, hour);
  }
  EXPECT_EQ(readable(0, at(0, 2000)), SampleSet{{at(0, 1024)}});
  EXPECT_EQ(writer.health()[LinkCount::samples_lost].value(), 0);
}

TEST_F(ClockStep, TheAllowanceShrinksAsTheHostsClockIsCorrected) {
  RingWriter writer(layout, memory, 0);
  send(writer, {0, 64}, 0);
  send(writer, {64, 128}, 5000);
  EXPECT_EQ(writer.limit(at(128, 192), host_at(192, 300)), t0 + 292);
}

TEST_F(ClockStep, AHostThatLeaptAheadAndReturnedLeavesNoAllowance) {
  RingWriter writer(layout, memory, 0);
  send(writer, {0, 64}, 0);
  send(writer, {64, 128}, -hour);
  EXPECT_EQ(writer.limit(at(128, 192), host_at(192)), t0 + 292);
}

TEST_F(ClockStep, ALinkThatFollowsAShortStepLeavesAGapBetweenThePasses) {
  RingWriter writer(layout, memory, 0);
  send(writer, {0, 640}, 0);
  send(writer, {640, 1280}, 320, 320);
  EXPECT_EQ(readable(0, at(0, 2000)), (SampleSet{{at(0, 640), at(704, 960)}}));
}

TEST_F(ClockStep, ALinkThatWentBackWithItsHostMayReturnToTheTrueTime) {
  RingWriter writer(layout, memory, 0);
  send(writer, {0, 640}, 0);
  send(writer, {640, 832}, 320, 320);
  send(writer, {832, 1280}, 320);
  EXPECT_EQ(readable(0, at(0, 2000)), (SampleSet{{at(0, 640), at(896, 1280)}}));
}

TEST_F(ClockStep, UsedTimestampsAreWrittenAgainOnlyFromTheReuseMarkOn) {
  write(0, at(0, 6400));
  write(0, at(640, 704));
  EXPECT_EQ(ring(0).written(), t0 + 6400);
  EXPECT_EQ(ring(0).reusable_from(t0 + 1000), SampleSet{{at(1000, 6400)}});
  set_reuse_mark(1000);
  write(0, at(704, 1100));
  EXPECT_EQ(readable(0, at(0, 6400)), SampleSet{{at(1088, 1100)}});
}

TEST_F(ClockStep, AfterAStepThatIsShorterThanTheRingTheFirstSamplesStay) {
  write(0, at(0, 6400));
  set_reuse_mark(5120);
  write(0, at(5120, 5184));
  EXPECT_TRUE(ring(0).reusable_from(t0 + 5120).empty());
  EXPECT_EQ(readable(0, at(5120, 6400)), SampleSet{{at(5120, 6400)}});
}

TEST_F(ClockStep, ALinkThatGoesBackWithoutItsHostWritesNothingAgain) {
  write(0, at(0, 6400));
  set_reuse_mark(1);
  write(0, at(640, 704), time_at(6464));
  EXPECT_EQ(ring(0).written(), t0 + 6400);
}

}  // namespace
}  // namespace pluck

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
  void set_reuse_mark(int64_t sample) { layout.reuse_mark.in(memory).front() = (t0 + sample).value; }

  /// Leaves the link at sample 128, an hour ahead of its host.
  void set_host_back_under_link() {
    RingWriter writer(layout, memory, 0);
    writer.write(t0, true_samples(config, LinkId{0}, at(0, 64)), time_at(64));
    writer.write(t0 + 64, true_samples(config, LinkId{0}, at(64, 128)), time_at(128 - hour));
  }
};

TEST_F(ClockStep, ANewWriterGoesOnWithALinkThatKeepsItsOwnTime) {
  set_host_back_under_link();
  write(0, at(640, 704), time_at(704 - hour));
  EXPECT_EQ(readable(0, at(0, 1024)), (SampleSet{{at(0, 128), at(640, 704)}}));
  write(0, at(6400, 6464), time_at(768 - hour));
  EXPECT_EQ(ring(0).written(), t0 + 704);
}

TEST_F(ClockStep, ALinkThatPausedDuringTheStepGoesOn) {
  RingWriter writer(layout, memory, 0);
  writer.write(t0, true_samples(config, LinkId{0}, at(0, 64)), time_at(64));
  EXPECT_EQ(writer.limit(t0 + 5064, time_at(5064 - hour), 5s), t0 + 5164);
}

TEST_F(ClockStep, AStrayTimestampFromLongAgoDoesNotEndTheAllowance) {
  set_host_back_under_link();
  RingWriter(layout, memory, 0).limit(t0 - 2 * hour, time_at(128 - hour));
  write(0, at(128, 192), time_at(192 - hour));
  EXPECT_EQ(ring(0).written(), t0 + 192);
}

TEST_F(ClockStep, UsedTimestampsAreWrittenAgainOnlyFromTheReuseMarkOn) {
  write(0, at(0, 6400));
  write(0, at(640, 704));
  EXPECT_EQ(ring(0).written(), t0 + 6400);
  set_reuse_mark(1000);
  write(0, at(704, 1100));
  EXPECT_EQ(readable(0, at(0, 6400)), SampleSet{{at(1024, 1100)}});
}

TEST_F(ClockStep, AfterAStepThatIsShorterThanTheRingTheFirstSamplesStay) {
  write(0, at(0, 6400));
  set_reuse_mark(5120);
  write(0, at(5120, 5184));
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

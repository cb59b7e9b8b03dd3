// Which timestamps a ring's writer uses again after a link has followed its host's clock back.
#include <gtest/gtest.h>

#include "ring/ring_writer.h"
#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

constexpr SampleIndex t0{1'800'000'000'000};

SampleRange at(int64_t begin, int64_t end) {
  return {t0 + begin, t0 + end};
}

class ClockStep : public testing::Test, public HeapRings {
 public:
  DetectorTime time_at(int64_t sample) const { return config.detector.time_of(t0 + sample); }
  void set_reuse_mark(int64_t sample) { layout.reuse_mark.in(memory).front() = (t0 + sample).value; }
};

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

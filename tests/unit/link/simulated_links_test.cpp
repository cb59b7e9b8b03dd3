#include "link/simulated_links.h"

#include <gtest/gtest.h>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

constexpr SampleIndex t0{1'800'000'000'000};

SampleRange at(int64_t begin, int64_t end) {
  return {t0 + begin, t0 + end};
}

/// A sample lasts a millisecond, so times and samples have the same numbers.
class Links : public HeapRings {
 public:
  explicit Links(std::vector<LinkFault> faults = {}) {
    config.simulation.faults = std::move(faults);
    links_.emplace(config, layout, memory, Range<size_t>{0, 4}, config.detector.time_of(t0));
  }

  /// Writes the samples before `end` in one call.
  void jump_to(int64_t end) {
    steady_ += (end - std::exchange(clock_, end)) * 1ms;
    links_->write_until({config.detector.time_of(t0 + end) - 1ns, steady_});
  }
  /// The host's clock is set, in no time.
  void set_clock(int64_t time) { clock_ = time; }
  void run(int64_t begin, int64_t end) {
    for (int64_t now = begin + 1; now <= end; ++now) {
      jump_to(now);
    }
  }
  SampleSet has(uint32_t link) { return readable(link, at(-10'000, 10'000)); }

 private:
  std::optional<SimulatedLinks> links_;
  int64_t clock_ = 0;
  Instant steady_{1h};
};

TEST(SimulatedLinks, EachSampleIsWrittenOnceItsTimeHasCome) {
  Links links;
  links.run(0, 100);
  for (uint32_t link = 0; link < 4; ++link) {
    EXPECT_EQ(links.has(link), SampleSet{{at(0, 100)}});
  }
}

TEST(SimulatedLinks, APauseShorterThanTheBufferLeavesNoGap) {
  Links links;
  links.run(0, 100);
  links.jump_to(1099);
  EXPECT_EQ(links.has(3), SampleSet{{at(0, 1099)}});
}

TEST(SimulatedLinks, AfterALongerPauseTheyGoOnFromThePresent) {
  Links links;
  links.run(0, 100);
  links.run(1300, 1400);
  EXPECT_EQ(links.has(3), (SampleSet{{at(0, 100), at(1280, 1400)}}));
}

TEST(SimulatedLinks, AHostClockThatJumpsBackIsWaitedFor) {
  Links links;
  links.run(0, 500);
  links.set_clock(200);
  links.run(200, 600);
  EXPECT_EQ(links.has(0), (SampleSet{{at(0, 500), at(512, 600)}}));
}

TEST(SimulatedLinks, AHostClockThatJumpsFarAheadAndBackCostsOnlyTheTimeAway) {
  const int64_t ahead = int64_t{26} * frame_samples * 1000;
  Links links;
  links.run(0, 640);
  links.set_clock(ahead + 640);
  links.run(ahead + 640, ahead + 768);
  links.set_clock(768);
  links.run(768, 1000);
  EXPECT_EQ(links.has(0), (SampleSet{{at(0, 640), at(768, 1000)}}));
}

TEST(SimulatedLinks, AHostClockThatJumpsALittleAheadCostsNothing) {
  Links links;
  links.run(0, 100);
  links.set_clock(600);
  links.run(600, 700);
  EXPECT_EQ(links.has(0), SampleSet{{at(0, 700)}});
}

TEST(SimulatedLinks, AStepOfTheHostThatAPauseHidesMakesNoWrongClockLookRight) {
  Links links({{LinkFault::Kind::clock_jump, LinkId{0}, 512ms, 512ms, 0s, -64ms}});
  links.run(0, 100);
  links.set_clock(36);
  links.run(100, 1280);
  EXPECT_EQ(links.has(0), (SampleSet{{at(0, 512), at(1024, 1280)}}));
}

TEST(SimulatedLinks, ALinkClockThatIsBehindFromTheStartIsALag) {
  Links links({{LinkFault::Kind::clock_jump, LinkId{0}, 0s, 1h, 0s, -6400ms}});
  links.run(0, 100);
  EXPECT_EQ(links.has(0), SampleSet{{at(-6400, -6300)}});
}

TEST(SimulatedLinks, DropsRepeatAndHitOneLinkInWholeFrames) {
  Links links({{LinkFault::Kind::drop, LinkId{1}, 100ms, 1ms, 400ms}});
  links.run(0, 100);
  EXPECT_EQ(links.ring(1).written(), t0 + 100);
  links.run(100, 700);
  EXPECT_EQ(links.has(1), (SampleSet{{at(0, 64), at(128, 448), at(512, 700)}}));
  EXPECT_EQ(links.has(0), SampleSet{{at(0, 700)}});
}

TEST(SimulatedLinks, AStalledLinkSaysNothingAndThenGoesOnFromThePresent) {
  Links links({{LinkFault::Kind::stall, LinkId{1}, 128ms, 256ms}});
  links.run(0, 380);
  EXPECT_EQ(links.ring(1).written(), t0 + 128);
  links.run(380, 500);
  EXPECT_EQ(links.has(1), (SampleSet{{at(0, 128), at(384, 500)}}));
}

TEST(SimulatedLinks, ALinkClockThatJumpsBackAndThenFarAheadLeavesTwoGaps) {
  Links links({{LinkFault::Kind::clock_jump, LinkId{2}, 256ms, 128ms, 0s, -200ms},
               {LinkFault::Kind::clock_jump, LinkId{2}, 512ms, 128ms, 0s, 24h}});
  links.run(0, 1000);
  EXPECT_EQ(links.has(2), (SampleSet{{at(0, 256), at(384, 512), at(640, 1000)}}));
}

}  // namespace
}  // namespace pluck

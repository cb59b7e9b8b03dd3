#include "readout/link_watch.h"

#include <gtest/gtest.h>

#include "unit/ring/heap_rings.h"

namespace pluck {
namespace {

/// Says whether a link that writes steadily, so far behind its host's clock, is no longer waited for.
bool is_given_up(Duration lag) {
  HeapRings rings;
  const Geometry& detector = rings.config.detector;
  LinkWatch watch(rings.config, {});
  SampleIndex written = start_of_frame(detector.sample_from(detector_time(0) + 1000h));
  const SampleIndex end = written + 2 * rings.config.link_wait / detector.sample_period;
  for (; written < end; written = written + frame_samples) {
    rings.write(0, {written, written + frame_samples});
    const HostTime now = never_set(detector.time_of(written + frame_samples) + lag);
    watch.observe(rings.ring(0), now.steady, now.clock);
  }
  EXPECT_FALSE(watch.is_stalled());
  return watch.given_up() > written;
}

TEST(LinkWatch, ALinkThatWritesIsWaitedForOnlyUpToTheLongestLag) {
  const Duration longest = small_detector().longest_lag();
  EXPECT_FALSE(is_given_up(longest - 1s));
  EXPECT_TRUE(is_given_up(longest + 1s));
}

TEST(LinkWatch, ALaggingLinkIsWaitedForAgainAsSoonAsItResumes) {
  HeapRings rings;
  const Geometry& detector = rings.config.detector;
  LinkWatch watch(rings.config, {});
  const SampleIndex first = start_of_frame(detector.sample_from(detector_time(0) + 1000h));
  rings.write(0, {first, first + frame_samples});
  DetectorTime clock = detector.time_of(first) + 5s;
  const auto look = [&] {
    clock += rings.config.link_wait / 8;
    watch.observe(rings.ring(0), never_set(clock).steady, clock);
  };
  while (!watch.is_stalled()) {
    look();
  }
  EXPECT_EQ(watch.given_up(), detector.sample_from(clock));
  rings.write(0, {first + frame_samples, first + 2 * frame_samples});
  look();
  EXPECT_LE(watch.given_up(), rings.ring(0).written());
}

}  // namespace
}  // namespace pluck

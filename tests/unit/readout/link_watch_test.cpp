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

TEST(LinkWatch, AnOutageIsPlacedAmongAnyNumberOfLostPackets) {
  for (const int64_t lost_packets : {1, 100}) {
    Config config = small_detector();
    config.detector.sample_period = 640ns;
    HeapRings rings(config);
    LinkWatch watch(config, {});
    SampleIndex next = start_of_frame(config.detector.sample_from(detector_time(0) + 1000h));
    RingWriter writer(rings.layout, rings.memory, 0);
    const auto write_after = [&](int64_t gap) {
      const SampleRange range{next + gap, next + gap + frame_samples};
      next = range.end;
      writer.write(range.begin, {1, static_cast<uint64_t>(range.begin.value)},
                   true_samples(config, LinkId{0}, range), never_set(config.detector.time_of(next)));
    };
    const auto tell = [&] {
      const HostTime now = never_set(config.detector.time_of(next));
      watch.observe(rings.ring(0), now.steady, now.clock);
      watch.note_telling(rings.ring(0), Epoch{1});
    };
    write_after(0);
    tell();
    const SampleRange outage{next, next + 12'000 * frame_samples};
    write_after(outage.size());
    for (int64_t packet = 0; packet < 1000; ++packet) {
      write_after(packet < 1000 - lost_packets ? 0 : frame_samples);
    }
    tell();
    const std::vector<SampleRange> gaps = watch.progress(LinkId{0}).value().gaps;
    EXPECT_EQ(std::ranges::count(gaps, outage), 1) << lost_packets;
  }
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

// A board that gives link 0's writer a piece every 8 ms, and its host's clocks. A sample lasts a millisecond.
#pragma once

#include "unit/ring/heap_rings.h"

namespace pluck {

inline Config real_links(Duration buffer = 8s) {
  Config config = small_detector();
  config.buffer = buffer;
  config.links.source = LinkSettings::Source::external;
  return config;
}

class PacedBoard {
 public:
  static constexpr SampleIndex start{1'800'000'000'000};
  static constexpr int64_t piece = 8;

  explicit PacedBoard(HeapRings& rings) : rings_(rings) {}

  /// Each piece has a new writer, so all that is remembered lies in the rings.
  void send(int64_t time, HostTime now) const {
    const SampleRange range{start + time + error, start + time + error + piece};
    RingWriter(rings_.layout, rings_.memory, 0)
        .write(range.begin, {boot, static_cast<uint64_t>(time - booted)},
               true_samples(rings_.config, LinkId{0}, range), now);
  }
  /// Sends the samples whose true time comes before `end`.
  void run_until(int64_t end) {
    for (; sent < end; sent += piece) {
      send(sent, host_at(sent + piece + delay));
    }
  }
  /// That is when the sample before `time` is taken.
  HostTime host_at(int64_t time) const {
    const Duration since = (time - 1) * (1ms + host_ppm * 1ns);
    return {rings_.config.detector.time_of(start + host_error) + since, Instant{1h + since}};
  }
  void reboot() {
    ++boot;
    booted = sent;
  }

  int64_t sent = 0;
  int64_t error = 0;  ///< Of its clock.
  int64_t host_error = 0;
  int64_t host_ppm = 0;
  int64_t delay = 0;
  uint64_t boot = 1;
  int64_t booted = 0;

 private:
  HeapRings& rings_;
};

}  // namespace pluck

// A small readout node's rings in heap memory, for the tests of rings, links and readout nodes.
#pragma once

#include <vector>

#include "core/simulated_samples.h"
#include "ring/ring_writer.h"
#include "support/sim_config.h"

namespace pluck {

/// Two modules of two links, on one readout node. A frame lasts 64 ms, and a ring has 26 of them.
inline Config small_detector() {
  return {.detector = {.modules = 2, .links_per_module = 2, .channels = 3, .sample_period = 1ms},
          .buffer = 1s,
          .hold = 640ms,
          .nodes = sim_nodes({{Role::link, 1}, {Role::readout, 1}})};
}

inline std::vector<std::byte> true_samples(const Config& config, LinkId link, SampleRange range) {
  std::vector<std::byte> bytes(range.size() * config.detector.sample_bytes());
  simulate_samples({config.simulation.seed}, config.detector, link, range, bytes);
  return bytes;
}

inline HostTime never_set(DetectorTime clock) {
  return {clock, Instant{clock.time_since_epoch()}};
}

struct HeapRings {
  explicit HeapRings(Config configuration = small_detector())
      : config(std::move(configuration)), layout(config, 0), memory(layout.size), simulated_(layout) {
    simulated_.is_simulated = true;
    layout.is_open.in(memory).front() = 1;
  }

  Ring ring(uint32_t link) { return {layout, memory, link}; }

  /// Each call uses a new writer and a new boot, which is believed at once, as a simulated link's is.
  void write(uint32_t link, SampleRange range, HostTime now, RingWriter::Fill fill) {
    RingWriter writer(simulated_, memory, link, writers_holds);
    writer.write(range, {writer.next_boot()}, now, fill);
  }
  void write(uint32_t link, SampleRange range, HostTime now) {
    write(link, range, now, [&](SampleRange part, Memory room) {
      simulate_samples({config.simulation.seed}, config.detector, LinkId{link}, part, room);
    });
  }
  /// For a host whose clock the link has always kept to.
  void write(uint32_t link, SampleRange range, DetectorTime now) { write(link, range, never_set(now)); }
  /// Writes the samples just as their time has come.
  void write(uint32_t link, SampleRange range) { write(link, range, config.detector.time_of(range.end)); }

  /// The samples of the range that the ring has. Their values must be right.
  SampleSet readable(uint32_t link, SampleRange range) {
    SampleSet found;
    std::vector<std::byte> bytes(layout.frame_bytes);
    while (!range.empty()) {
      const SampleRange part = first_frame_part(range);
      const SampleRange there{part.begin, part.begin + ring(link).copy(part, bytes.data())};
      const std::vector<std::byte> expected = true_samples(config, LinkId{link}, there);
      PLUCK_CHECK(std::equal(expected.begin(), expected.end(), bytes.begin()));
      found.add(there);
      range.begin = std::min(there.end + 1, part.end);
    }
    return found;
  }

  Config config;
  RingLayout layout;
  std::vector<std::byte> memory;
  const CurrentHolds* writers_holds = nullptr;

 private:
  RingLayout simulated_;
};

}  // namespace pluck

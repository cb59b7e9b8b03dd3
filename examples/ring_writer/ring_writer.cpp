// A link source outside Pluck. Every value that it writes is the low 12 bits of its sample's number.
//
// Usage: ring_writer CONFIG READOUT, with source = "external" in the configuration's [links].
#include <absl/strings/numbers.h>
#include <pluck/config/load.h>
#include <pluck/ring/link_rings.h>

#include <thread>

namespace {

using namespace pluck;

Result<> write_ramps(const Config& config, uint32_t readout) {
  Result<LinkRings> rings = LinkRings::open(config, readout, {.pace = 1ms});
  PLUCK_TRY(rings);
  std::vector<RingWriter> writers;
  for (size_t index = 0; index < rings->links().size(); ++index) {
    writers.push_back(rings->writer(index));
  }

  const Geometry& detector = config.detector;
  std::vector<uint16_t> values;
  // Hardware has a count of its own. This stand-in counts from its start, and from each step of the host's
  // clock.
  HostTime booted_at;
  SampleIndex boot_began;
  for (SampleIndex next;;) {
    std::this_thread::sleep_for(1ms);
    PLUCK_TRY(rings->check());
    const HostTime host = HostTime::now();
    const DetectorTime now = host.clock + config.links.clock_offset;
    if (host.has_stepped_since(booted_at)) {
      booted_at = host;
      next = boot_began = detector.sample_from(now);
    }
    const SampleIndex first = std::max(next, detector.sample_from(now - config.buffer));
    // The steady clock makes a boot number that also rises when this program is started again.
    const SampleCount count{.boot = static_cast<uint64_t>(booted_at.steady.time_since_epoch().count()),
                            .count = static_cast<uint64_t>(first - boot_began)};
    values.clear();
    for (next = first; next < detector.sample_from(now); ++next) {
      values.insert(values.end(), detector.channels, next.value % 4096);
    }
    for (RingWriter& writer : writers) {
      writer.write(first, count, std::as_bytes(std::span(values)), host);
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  uint32_t readout = 0;
  if (argc != 3 || !absl::SimpleAtoi(argv[2], &readout)) {
    fmt::print(stderr, "Usage: ring_writer CONFIG READOUT\n");
    return 2;
  }
  const Result<> result =
      load_config(argv[1]).and_then([&](const Config& config) { return write_ramps(config, readout); });
  fmt::print(stderr, "{}\n", result.error().message);
  return 1;
}

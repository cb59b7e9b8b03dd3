// An outside source for link 0, which stamps its samples 80 ms ahead in the first 0.4 s of every even second.
// Those samples have the value 1, and all others 0.
//
// Usage: misstamping_writer CONFIG
#include <pluck/config/load.h>
#include <pluck/ring/link_rings.h>

#include <thread>

namespace {

using namespace pluck;

Result<> write_samples(const Config& config) {
  Result<LinkRings> rings = LinkRings::open(config, 0, {.pace = 1ms});
  PLUCK_TRY(rings);
  RingWriter writer = rings->writer(0);
  const Geometry& detector = config.detector;
  for (SampleIndex first = detector.sample_from(std::chrono::system_clock::now());;) {
    std::this_thread::sleep_for(1ms);
    const DetectorTime now = std::chrono::system_clock::now();
    const SampleIndex end = std::max(first, detector.sample_from(now));
    const bool is_wrong = now.time_since_epoch() % 2s < 400ms;
    const std::vector<uint16_t> values(static_cast<size_t>(end - first) * detector.channels,
                                       is_wrong ? 1 : 0);
    writer.write(first + (is_wrong ? 80ms / detector.sample_period : 0), std::as_bytes(std::span(values)),
                 now);
    first = end;
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "Usage: misstamping_writer CONFIG\n");
    return 2;
  }
  fmt::print(stderr, "{}\n", load_config(argv[1]).and_then(write_samples).error().message);
  return 1;
}

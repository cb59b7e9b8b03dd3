#include "sim/clock_passes.h"

#include "core/simulated_samples.h"

namespace pluck::sim {

uint32_t ClockPasses::seed_at(uint32_t readout, DetectorTime clock) {
  Host& host = hosts_[readout];
  const SampleIndex due = config_.detector.sample_from(clock + 1ns);
  host.pass += due < std::exchange(host.due, due) ? 1 : 0;
  return seed_of(host.pass);
}

ClockPasses::Set ClockPasses::that_give(LinkId link, SampleRange range, ByteView samples) const {
  Set passes;
  std::vector<std::byte> expected(range.size() * config_.detector.sample_bytes());
  for (uint32_t pass = 0, last = hosts_[config_.readout_of(link)].pass; pass <= last; ++pass) {
    simulate_samples({seed_of(pass)}, config_.detector, link, range, expected);
    if (std::ranges::equal(samples, expected)) {
      passes.add({pass, pass + 1});
    }
  }
  return passes;
}

}  // namespace pluck::sim

#pragma once

#include "core/bytes.h"
#include "core/config.h"

namespace pluck::sim {

/// Gives the samples of each pass of a readout host's clock values of their own, as a real detector would.
/// A pass ends whenever the host's links find that the clock has gone back, also across a reboot.
class ClockPasses {
 public:
  using Set = RangeSet<uint32_t>;

  explicit ClockPasses(const Config& config)
      : config_(config), hosts_(config.nodes_of(Role::readout).size()) {}

  /// For the samples that the node's links write when its clock has this time.
  uint32_t seed_at(uint32_t readout, DetectorTime clock);
  /// The passes so far that have these values. Very few samples may fit several.
  Set that_give(LinkId link, SampleRange range, ByteView samples) const;

 private:
  struct Host {
    uint32_t pass = 0;
    SampleIndex due;
  };

  uint32_t seed_of(uint32_t pass) const { return config_.simulation.seed + pass; }

  const Config& config_;
  std::vector<Host> hosts_;  ///< By readout node.
};

}  // namespace pluck::sim

// Stands in for the hardware: writes links' samples into their rings as their time passes.
#pragma once

#include <vector>

#include "core/simulated_samples.h"
#include "ring/ring_writer.h"

namespace pluck {

/// Some or all of one readout node's links, for one thread. It has no clock of its own.
class SimulatedLinks {
 public:
  /// `share` is a range of places in `layout.links`, and attach_block() has accepted `memory`. The links
  /// begin with the frame that `start` lies in, and their faults are timed from `start`. Like `now`, it is
  /// the host's own clock. `waveform` is as in SampleRecipe.
  SimulatedLinks(const Config& config, const RingLayout& layout, Memory memory, Range<size_t> share,
                 DetectorTime start, Bytes waveform = {}, const CurrentHolds* holds = nullptr);

  /// Writes every sample whose time has come. It catches up after a pause of up to Config::buffer, and goes
  /// on from the present after a longer one or a jump of the clock. Each start and each step of the host's
  /// clock begins a new boot.
  void write_until(HostTime now);
  /// For the samples that are written from now on, so that a test can tell them from earlier ones.
  void set_seed(uint32_t seed) { recipe_.seed = seed; }

 private:
  struct Link {
    LinkId id;
    RingWriter writer;
    std::vector<LinkFault> faults;
    uint64_t boot = 0;
  };

  void write(Link& link, SampleRange part, HostTime now);
  bool affects(const LinkFault& fault, FrameIndex frame) const;

  Geometry geometry_;
  Duration clock_offset_;
  SampleRecipe recipe_;
  int64_t catch_up_samples_;
  DetectorTime start_;
  SampleIndex next_;
  std::optional<HostTime> booted_at_;
  std::vector<Link> links_;
};

}  // namespace pluck

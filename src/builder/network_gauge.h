#pragma once

#include <optional>
#include <span>
#include <vector>

#include "builder/open_requests.h"
#include "net/world.h"

namespace pluck {

/// Tells the Credit what the network does to replies: their round trips, and their lost packets.
///
/// No reply to a job is read until all of its requests are written, so with many sources a short path would
/// look long. A probe, which is an empty request in a lull, shows the true round trip.
class NetworkGauge {
 public:
  NetworkGauge(World& world, std::span<const Node> readouts, Credit& credit, OpenRequests& open)
      : world_(world), readouts_(readouts), credit_(credit), open_(open), sources_(readouts.size()) {}

  /// Only for replies that came through the port. Those from the builder's own host say nothing of it.
  void on_reply(const Pending& pending);
  /// False if the reply is not to a probe.
  bool take_probe_reply(uint32_t readout, uint64_t number);
  void on_close(uint32_t readout) { sources_[readout] = {}; }
  void probe_if_due();

 private:
  struct Probe {
    uint64_t number = 0;
    Instant sent;
  };
  struct Source {
    std::optional<Probe> probe;
    uint32_t packets_out_of_order = 0;
  };

  World& world_;
  std::span<const Node> readouts_;
  Credit& credit_;
  OpenRequests& open_;
  std::vector<Source> sources_;
  std::optional<uint32_t> next_to_probe_;  ///< The last to reply, so an idle builder sends nothing.
  Instant next_probe_at_;
};

}  // namespace pluck

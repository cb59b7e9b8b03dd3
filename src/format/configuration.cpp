#include "format/configuration.h"

#include "format/codec.h"

namespace pluck {
namespace {

/// Checksums are taken in one version for good, so that programs of different ones agree.
constexpr FormatVersion summed_version = 2;

}  // namespace

Configured configured_by(const Config& config) {
  return {config.source, shape_of(config), config.selection};
}

Checksum shape_of(const Config& config) {
  Encoder shape(summed_version);
  const auto put = [&](const auto&... values) { (shape.put(values), ...); };
  put(config.detector, config.layout, config.buffer, config.hold, config.links.clock_offset);
  put(config.links.are_simulated(), config.simulation.seed, config.simulation.tracks_hz);
  if (config.simulation.waveform) {
    put(config.simulation.waveform->checksum);
  }
  for (const Node& node : config.planned_nodes()) {
    put(node.role, node.host, node.port);
    if (!node.rack.empty()) {
      put(node.rack);
    }
  }
  return checksum(shape.view());
}

Checksum addresses_of(const Config& config) {
  Encoder addresses(summed_version);
  for (const Node& node : config.planned_nodes()) {
    addresses.put(node.address);
  }
  return checksum(addresses.view());
}

Checksum checksum_of(const ConfigSource& source) {
  return checksum(encode(source, summed_version).view());
}

}  // namespace pluck

#include "link/fragment_limits.h"

#include <fstream>

#include "format/link_report.h"

namespace pluck {

FragmentLimits FragmentLimits::read() {
  const auto setting = [](const char* path, int64_t otherwise) {
    int64_t value = 0;
    return std::ifstream(path) >> value ? value : otherwise;
  };
  const FragmentLimits defaults;
  return {std::chrono::seconds{setting("/proc/sys/net/ipv4/ipfrag_time", defaults.time.count())},
          setting("/proc/sys/net/ipv4/ipfrag_high_thresh", defaults.bytes)};
}

bool FragmentLimits::are_safe(const Config& config, uint32_t readout) const {
  constexpr double charge_per_byte = 2;  // The kernel also counts its bookkeeping.
  const std::span<const Node> nodes = config.nodes_of(Role::readout);
  size_t links = 0;
  for (const Node& node : nodes) {
    links += node.host == nodes[readout].host ? config.links_of_readout(node.index).size() : 0;
  }
  const double rate =
      static_cast<double>(links * config.detector.sample_bytes()) / seconds(config.detector.sample_period);
  return (time <= packaged_fragment_time && bytes >= packaged_fragment_bytes) ||
         charge_per_byte * rate * seconds(time) <= static_cast<double>(bytes);
}

}  // namespace pluck

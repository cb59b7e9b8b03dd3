#include "blob/assured_room.h"

#include <algorithm>
#include <bit>
#include <map>
#include <vector>

namespace pluck {
namespace {

/// A node is full once the next pack does not fit, and a pack seldom has more than two usual jobs' bytes.
constexpr uint64_t stranded_bytes = 4U << 20;

}  // namespace

uint64_t assured_room(std::span<const NodeRoom> nodes) {
  struct Domain {
    uint64_t roomiest_node = 0;
    uint64_t usable = 0;
  };
  std::map<uint32_t, Domain> domains;
  for (const auto& [domain, bytes] : nodes) {
    domains[domain].roomiest_node = std::max(domains[domain].roomiest_node, bytes);
    domains[domain].usable += bytes - std::min(bytes, stranded_bytes);
  }
  uint64_t first = 0;
  uint64_t second = 0;
  uint64_t usable = 0;
  uint64_t most_usable = 0;
  for (const auto& [number, domain] : domains) {
    second = std::max(second, std::min(first, domain.roomiest_node));
    first = std::max(first, domain.roomiest_node);
    usable += domain.usable;
    most_usable = std::max(most_usable, domain.usable);
  }
  // Two nodes that could each take everything are enough. And writers are stuck only when all domains but one
  // are full, at two copies for each pack.
  return std::max(second, (usable - most_usable) / 2);
}

uint64_t room_to_keep(std::span<const NodeRoom> nodes, uint64_t bytes) {
  const uint64_t goal = std::min(bytes, assured_room(nodes));
  std::vector<NodeRoom> kept(nodes.size());
  // Two nodes that keep all the bytes are always enough.
  for (uint64_t each = stranded_bytes + 2 * goal / std::max<size_t>(nodes.size(), 1); each < bytes;
       each += each / 4) {
    std::ranges::transform(nodes, kept.begin(), [each](NodeRoom node) {
      return NodeRoom{node.domain, std::min(node.bytes, each)};
    });
    if (assured_room(kept) >= goal) {
      return std::min(std::bit_ceil(each), bytes);
    }
  }
  return bytes;
}

}  // namespace pluck

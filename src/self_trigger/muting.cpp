#include "self_trigger/muting.h"

#include <ranges>

namespace pluck {

std::vector<uint32_t> Muting::muted_since(DetectorTime time) {
  std::erase_if(muted_at_, [&](const auto& each) { return each.second < time; });
  const auto wires = std::views::keys(muted_at_);
  return {wires.begin(), wires.end()};
}

}  // namespace pluck

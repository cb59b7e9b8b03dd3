#include "sim/small_limits.h"

#include <map>

#include "core/limit.h"
#include "support/sim_loop.h"

namespace pluck::sim {
namespace {

uint64_t limits_seed = 0;
std::map<std::string_view, size_t> drawn;

/// It depends on the name alone, so a new limit changes no other.
size_t shrunk(const Limit& limit) {
  const auto [entry, is_new] = drawn.try_emplace(limit.name, limit.usual);
  if (is_new) {
    SimRandom random(limits_seed ^ std::hash<std::string_view>{}(limit.name));
    entry->second = random.chance(0.5) ? std::min(limit.usual, limit.least + random.below(4)) : limit.usual;
  }
  return entry->second;
}

}  // namespace

SmallLimits::SmallLimits(uint64_t seed) {
  limits_seed = seed;
  Limit::shrink = shrunk;
}

SmallLimits::~SmallLimits() {
  Limit::shrink = nullptr;
  drawn.clear();
}

std::optional<size_t> SmallLimits::value_of(std::string_view name) {
  const auto found = drawn.find(name);
  return found == drawn.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace pluck::sim

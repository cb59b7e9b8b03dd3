#include "log/decision_id.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

namespace pluck {

DecisionId DecisionId::of(const Decision& decision) {
  const XXH128_hash_t key = XXH3_128bits(decision.key.data(), decision.key.size());
  const std::array<uint64_t, 3> both{key.low64, key.high64, static_cast<uint64_t>(nanoseconds(decision.t))};
  const XXH128_hash_t hash = XXH3_128bits(both.data(), sizeof both);
  return {decision.t, {hash.low64, hash.high64}};
}

}  // namespace pluck

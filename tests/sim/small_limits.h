#pragma once

#include <cstdint>

namespace pluck::sim {

/// While it lives, about half of the product's Limits are at or near their least. The seed says which.
class SmallLimits {
 public:
  explicit SmallLimits(uint64_t seed);
  SmallLimits(const SmallLimits&) = delete;
  SmallLimits& operator=(const SmallLimits&) = delete;
  ~SmallLimits();
};

}  // namespace pluck::sim

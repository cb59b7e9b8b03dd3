#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace pluck::sim {

/// While it lives, about half of the product's Limits are at or near their least. The seed says which.
class SmallLimits {
 public:
  explicit SmallLimits(uint64_t seed);
  SmallLimits(const SmallLimits&) = delete;
  SmallLimits& operator=(const SmallLimits&) = delete;
  ~SmallLimits();

  /// Nothing unless one lives, and the product has asked for that limit.
  static std::optional<size_t> value_of(std::string_view name);
};

}  // namespace pluck::sim

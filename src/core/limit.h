#pragma once

#include <cstddef>
#include <string_view>

namespace pluck {

/// A bound that only a large cluster reaches, and beyond which the work goes on in another way. The simulator
/// shrinks these at random, so that its small clusters take that way too. So every value from `least` to
/// `usual` must keep all promises.
struct Limit {
  std::string_view name;
  size_t usual = 0;
  size_t least = 1;

  /// Only the simulator sets it, while no node runs.
  static inline size_t (*shrink)(const Limit&) = nullptr;

  size_t operator()() const { return shrink == nullptr ? usual : shrink(*this); }
};

}  // namespace pluck

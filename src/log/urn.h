#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "core/result.h"
#include "core/units.h"

namespace pluck {

/// The weights of the modules that have not been drawn, laid end to end. Sums of blocks spare a draw the walk
/// through thousands of them.
class Urn {
 public:
  explicit Urn(std::span<const uint32_t> weights) : weights_(weights.begin(), weights.end()) {
    for (size_t first = 0; first < weights.size(); first += block_size) {
      const auto block = weights.subspan(first, std::min(block_size, weights.size() - first));
      total_ += block_sums_.emplace_back(std::accumulate(block.begin(), block.end(), uint64_t{0}));
    }
  }

  uint64_t total() const { return total_; }

  /// Takes out the module whose weight covers the point.
  ModuleId take(uint64_t point) {
    PLUCK_CHECK(point < total_);
    uint32_t block = 0;
    for (; point >= block_sums_[block]; ++block) {
      point -= block_sums_[block];
    }
    uint32_t module = block * block_size;
    for (; point >= weights_[module]; ++module) {
      point -= weights_[module];
    }
    const uint32_t weight = std::exchange(weights_[module], 0);
    block_sums_[block] -= weight;
    total_ -= weight;
    return ModuleId{module};
  }

  void put_back(ModuleId module, uint32_t weight) {
    weights_[module.value] = weight;
    block_sums_[module.value / block_size] += weight;
    total_ += weight;
  }

 private:
  static constexpr size_t block_size = 32;

  absl::InlinedVector<uint32_t, 256> weights_;
  absl::InlinedVector<uint64_t, 8> block_sums_;
  uint64_t total_ = 0;
};

}  // namespace pluck

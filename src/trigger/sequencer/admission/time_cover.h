#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "core/range.h"
#include "core/result.h"

namespace pluck {

/// A bound on the union of many short windows, whatever their modules: the cells of time that any of them
/// touches.
///
/// At high rates a busy module's windows add up to more than its hold, though they all lie in the last tenth
/// of a second.
class TimeCover {
 public:
  explicit TimeCover(int64_t least_cell_samples)
      : cell_bits_(std::countr_zero(std::bit_ceil<uint64_t>(least_cell_samples))) {}

  /// With a sign of -1 it takes away a window that was added.
  void add(SampleRange window, int64_t sign) {
    for (int64_t cell = window.begin.value >> cell_bits_;
         !window.empty() && cell <= (window.end.value - 1) >> cell_bits_; ++cell) {
      const auto found = windows_.try_emplace(cell).first;
      found->second += sign;
      PLUCK_CHECK(found->second >= 0);
      if (found->second == 0) {
        windows_.erase(found);
      }
    }
  }

  /// In samples.
  int64_t size() const { return std::ssize(windows_) << cell_bits_; }

 private:
  int cell_bits_;
  absl::flat_hash_map<int64_t, int64_t> windows_;  ///< By cell.
};

}  // namespace pluck

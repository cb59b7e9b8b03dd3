#pragma once

#include <bit>
#include <cstdint>

namespace pluck {

/// Some of a leader's shards, by number.
class ShardSet {
 public:
  void add(uint32_t shard) { bits_ |= 1U << shard; }
  void remove(uint32_t shard) { bits_ &= ~(1U << shard); }
  bool contains(uint32_t shard) const { return (bits_ & 1U << shard) != 0; }
  bool empty() const { return bits_ == 0; }
  int size() const { return std::popcount(bits_); }

  template <class Visit>
  void for_each(Visit visit) const {
    for (uint32_t left = bits_; left != 0; left &= left - 1) {
      visit(static_cast<uint32_t>(std::countr_zero(left)));
    }
  }

  friend bool operator==(ShardSet, ShardSet) = default;

 private:
  uint16_t bits_ = 0;
};

}  // namespace pluck

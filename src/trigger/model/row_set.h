#pragma once

#include <bit>
#include <cstdint>
#include <iterator>

namespace pluck {

/// Some rows of one TriggerBatch, by their places in it. Iterating gives the places in ascending order.
class RowSet {
 public:
  static constexpr uint32_t capacity = 64;

  class Iterator {
   public:
    using value_type = uint32_t;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(uint64_t left) : left_(left) {}

    uint32_t operator*() const { return std::countr_zero(left_); }
    Iterator& operator++() {
      left_ &= left_ - 1;
      return *this;
    }
    Iterator operator++(int) {
      const Iterator before = *this;
      ++*this;
      return before;
    }
    friend bool operator==(Iterator, Iterator) = default;

   private:
    uint64_t left_ = 0;
  };

  RowSet() = default;
  static RowSet only(uint32_t place) { return RowSet(uint64_t{1} << place); }
  /// The places below `end`.
  static RowSet below(uint32_t end) {
    return RowSet(end >= capacity ? UINT64_MAX : (uint64_t{1} << end) - 1);
  }

  bool empty() const { return bits_ == 0; }
  uint32_t size() const { return std::popcount(bits_); }
  bool contains(uint32_t place) const { return (bits_ >> place & 1) != 0; }
  bool overlaps(RowSet other) const { return (bits_ & other.bits_) != 0; }
  // It must not be empty.
  uint32_t front() const { return std::countr_zero(bits_); }
  uint32_t back() const { return std::bit_width(bits_) - 1; }

  Iterator begin() const { return Iterator(bits_); }
  static Iterator end() { return {}; }

  void add(uint32_t place) { bits_ |= uint64_t{1} << place; }
  /// Without a branch.
  void add_if(bool condition, uint32_t place) { bits_ |= uint64_t{condition} << place; }

  friend RowSet operator|(RowSet a, RowSet b) { return RowSet(a.bits_ | b.bits_); }
  friend RowSet operator&(RowSet a, RowSet b) { return RowSet(a.bits_ & b.bits_); }
  friend RowSet operator-(RowSet a, RowSet b) { return RowSet(a.bits_ & ~b.bits_); }
  RowSet& operator|=(RowSet other) { return *this = *this | other; }
  RowSet& operator&=(RowSet other) { return *this = *this & other; }
  RowSet& operator-=(RowSet other) { return *this = *this - other; }
  friend bool operator==(RowSet, RowSet) = default;

 private:
  explicit RowSet(uint64_t bits) : bits_(bits) {}

  uint64_t bits_ = 0;
};

}  // namespace pluck

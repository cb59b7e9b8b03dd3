// Half-open ranges, and sets of them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "core/units.h"

namespace pluck {

/// The values from `begin` up to, but without, `end`.
template <class T>
struct Range {
  T begin{};
  T end{};

  constexpr bool empty() const { return end <= begin; }
  constexpr auto size() const { return std::max(begin, end) - begin; }
  constexpr bool contains(T value) const { return begin <= value && value < end; }
  constexpr bool overlaps(const Range& other) const { return !(*this & other).empty(); }
  /// The part that both have, which may be empty.
  constexpr Range operator&(const Range& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  friend constexpr auto operator<=>(const Range&, const Range&) = default;
};

using SampleRange = Range<SampleIndex>;
using TimeRange = Range<DetectorTime>;
using LinkRange = Range<LinkId>;
using TriggerRange = Range<TriggerId>;
using ByteRange = Range<uint64_t>;

/// A set of values, as ranges that ascend and neither touch nor are empty. Adding at the top is cheap.
template <class T>
struct RangeSet {
  std::vector<Range<T>> ranges;

  bool empty() const { return ranges.empty(); }

  bool contains(T value) const {
    const auto found = first_ending_after(value);
    return found != ranges.end() && found->begin <= value;
  }

  bool overlaps(Range<T> range) const {
    const auto found = first_ending_after(range.begin);
    return found != ranges.end() && found->overlaps(range);
  }

  bool overlaps(const RangeSet& other) const {
    return std::ranges::any_of(other.ranges, [&](Range<T> range) { return overlaps(range); });
  }

  void add(Range<T> range) {
    if (range.empty()) {
      return;
    }
    if (ranges.empty() || ranges.back().end < range.begin) {
      ranges.push_back(range);
      return;
    }
    if (ranges.back().begin <= range.begin) {
      ranges.back().end = std::max(ranges.back().end, range.end);
      return;
    }
    const auto first = std::ranges::lower_bound(ranges, range.begin, {}, &Range<T>::end);
    const auto last = std::ranges::upper_bound(first, ranges.end(), range.end, {}, &Range<T>::begin);
    if (first == last) {
      ranges.insert(first, range);
      return;
    }
    *first = {std::min(first->begin, range.begin), std::max(std::prev(last)->end, range.end)};
    ranges.erase(std::next(first), last);
  }

  void add(const RangeSet& other) {
    // Each range that goes in between moves all later ones, so those are first set aside, to go in in turn.
    constexpr size_t few = 32;
    std::vector<Range<T>> later;
    if (other.ranges.size() > few && &other != this) {
      const auto first = first_ending_after(other.ranges.front().begin);
      later.assign(first, ranges.cend());
      ranges.erase(first, ranges.cend());
    }
    auto next = later.cbegin();
    for (const Range<T> range : other.ranges) {
      for (; next != later.cend() && next->begin < range.begin; ++next) {
        add(*next);
      }
      add(range);
    }
    std::for_each(next, later.cend(), [this](Range<T> range) { add(range); });
  }

  void remove(Range<T> range) {
    if (!overlaps(range)) {
      return;
    }
    const auto first = first_ending_after(range.begin);
    const auto last = std::ranges::lower_bound(first, ranges.cend(), range.end, {}, &Range<T>::begin);
    const Range<T> below{first->begin, range.begin};
    const Range<T> above{range.end, std::prev(last)->end};
    ranges.erase(first, last);
    add(below);
    add(above);
  }

  /// Closes the narrowest holes until at most `limit` ranges are left. The set only grows.
  void coarsen(size_t limit) {
    if (ranges.size() <= limit) {
      return;
    }
    std::vector<Range<T>> holes;
    for (size_t i = 1; i < ranges.size(); ++i) {
      holes.push_back({ranges[i - 1].end, ranges[i].begin});
    }
    const auto wider = [](Range<T> a, Range<T> b) { return std::pair(a.size(), a) > std::pair(b.size(), b); };
    std::ranges::partial_sort(holes, holes.begin() + static_cast<ptrdiff_t>(limit - 1), wider);
    ranges = {{ranges.front().begin, ranges.back().end}};
    for (const Range<T> hole : std::span(holes).first(limit - 1)) {
      remove(hole);
    }
  }

  /// The values of `set` that `removed` does not have.
  friend RangeSet operator-(const RangeSet& set, const RangeSet& removed) {
    RangeSet left;
    auto first = removed.ranges.begin();
    for (Range<T> rest : set.ranges) {
      first = removed.advance(first, rest.begin);
      for (auto hole = first; hole != removed.ranges.end() && hole->begin < rest.end; ++hole) {
        left.add({rest.begin, hole->begin});
        rest.begin = hole->end;
      }
      left.add(rest);
    }
    return left;
  }
  /// The values that both have.
  friend RangeSet operator&(const RangeSet& a, const RangeSet& b) { return a - (a - b); }

  friend bool operator==(const RangeSet&, const RangeSet&) = default;

 private:
  auto first_ending_after(T value) const {
    return std::ranges::upper_bound(ranges, value, {}, &Range<T>::end);
  }

  /// The same, when the answer is at `from` or later, and most likely close to it.
  auto advance(auto from, T value) const {
    constexpr int near = 4;
    for (int steps = 0; steps < near; ++steps, ++from) {
      if (from == ranges.end() || value < from->end) {
        return from;
      }
    }
    return std::ranges::upper_bound(from, ranges.end(), value, {}, &Range<T>::end);
  }
};

/// The sizes of its ranges together.
template <class T>
auto length_of(const RangeSet<T>& set) {
  decltype(Range<T>{}.size()) length{};
  for (const Range<T> range : set.ranges) {
    length += range.size();
  }
  return length;
}

using SampleSet = RangeSet<SampleIndex>;

}  // namespace pluck

#pragma once

#include "core/range.h"

namespace pluck {

/// The least range that has both. An empty one counts for nothing.
template <class T>
constexpr Range<T> hull_of(Range<T> a, Range<T> b) {
  return a.empty() ? b : b.empty() ? a : Range<T>{std::min(a.begin, b.begin), std::max(a.end, b.end)};
}

/// For a part that is not empty.
template <class T>
constexpr bool lies_within(Range<T> part, Range<T> whole) {
  return whole.begin <= part.begin && part.end <= whole.end;
}

}  // namespace pluck

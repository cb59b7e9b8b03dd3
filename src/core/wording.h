// Pieces of messages for people.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace pluck {

inline double megabytes(uint64_t bytes) {
  return static_cast<double>(bytes) / 1e6;
}

/// Such as "1 file" or "3 files".
inline std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

/// Names `most` of the items at most, as in "a, b and 7 more".
template <class Items>
std::string some_of(const Items& items, size_t most) {
  const std::span named = std::span(items).first(std::min(items.size(), most));
  const size_t rest = items.size() - named.size();
  return fmt::format("{}{}", fmt::join(named, ", "), rest > 0 ? fmt::format(" and {} more", rest) : "");
}

}  // namespace pluck

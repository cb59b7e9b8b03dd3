// Output that is written millions of times a run, and so is appended to a buffer piece by piece.
#pragma once

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <concepts>
#include <string>
#include <string_view>

#include "core/bytes.h"
#include "core/range.h"
#include "core/units.h"

namespace pluck {

using Text = fmt::memory_buffer;

inline void append(Text& text, std::string_view more) {
  const size_t size = text.size();
  text.resize(size + more.size());
  std::copy_n(more.data(), more.size(), text.data() + size);
}

template <std::integral Integer>
void append(Text& text, Integer number) {
  constexpr size_t max_digits = 20;
  const size_t size = text.size();
  text.resize(size + max_digits);
  text.resize(fmt::format_to(text.data() + size, FMT_COMPILE("{}"), number) - text.data());
}

/// Strings and integers, one after another.
template <class... Parts>
void append_all(Text& text, const Parts&... parts) {
  (append(text, parts), ...);
}

/// With its quotes. Bytes that are not UTF-8 become U+FFFD.
void append_json_string(Text& text, std::string_view value);
void append_base64(Text& text, ByteView bytes);

/// A user's text as it is safe to show on a terminal: quoted and escaped, unless it is one plain word.
std::string printable(std::string_view value);

/// Such as "0.8 s", "45 s", "12 min" or "3.5 h".
std::string length_in_words(Duration length);

/// Such as "2-3" and "9", with inclusive ends.
template <class T>
std::vector<std::string> range_names(const RangeSet<T>& set) {
  std::vector<std::string> names;
  names.reserve(set.ranges.size());
  for (const Range<T> range : set.ranges) {
    names.push_back(range.size() > 1 ? fmt::format("{}-{}", range.begin, range.end - 1)
                                     : fmt::format("{}", range.begin));
  }
  return names;
}

/// Such as "2-3, 9", or "none".
template <class T>
std::string list_ranges(const RangeSet<T>& set) {
  return set.empty() ? "none" : fmt::to_string(fmt::join(range_names(set), ", "));
}

template <class T>
RangeSet<T> as_ranges(const auto& numbers) {
  RangeSet<T> set;
  for (const T number : numbers) {
    set.add({number, number + 1});
  }
  return set;
}

}  // namespace pluck

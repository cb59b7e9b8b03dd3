// Numbers and ranges as people write them. An error names the text, and not its option or key.
#pragma once

#include <absl/strings/string_view.h>

#include <string>
#include <string_view>

#include "core/range.h"
#include "core/result.h"

namespace pluck {

/// Debian's Abseil has a string_view of its own.
inline absl::string_view for_absl(std::string_view text) {
  return {text.data(), text.size()};
}

/// Each byte that is not printable ASCII is shown by its number, since it is often the cause.
std::string in_quotes(std::string_view text);

/// A number, or an inclusive range such as "1-500".
Result<Range<uint64_t>> parse_number_range(std::string_view text, uint64_t most = INT64_MAX);
/// Such as "70-79,133".
Result<RangeSet<uint64_t>> parse_number_list(std::string_view text, uint64_t most);
/// In any order.
RangeSet<uint64_t> union_of(std::vector<Range<uint64_t>> ranges);

}  // namespace pluck

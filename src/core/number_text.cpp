#include "core/number_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace pluck {

std::string in_quotes(std::string_view text) {
  constexpr size_t most_quoted_bytes = 48;
  std::string shown;
  for (const char byte : text.substr(0, most_quoted_bytes)) {
    shown += absl::ascii_isprint(byte) ? std::string(1, byte)
                                       : fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
  }
  return fmt::format("\"{}{}\"", shown, text.size() > most_quoted_bytes ? "..." : "");
}

RangeSet<uint64_t> union_of(std::vector<Range<uint64_t>> ranges) {
  std::ranges::sort(ranges);
  RangeSet<uint64_t> set;
  for (const Range<uint64_t> range : ranges) {
    set.add(range);
  }
  return set;
}

Result<Range<uint64_t>> parse_number_range(std::string_view text, uint64_t most) {
  PLUCK_CHECK(most < UINT64_MAX);
  const size_t dash = text.find('-');
  uint64_t first = 0;
  uint64_t last = 0;
  if (!absl::SimpleAtoi(for_absl(text.substr(0, dash)), &first) ||
      !absl::SimpleAtoi(for_absl(dash == std::string_view::npos ? text : text.substr(dash + 1)), &last) ||
      last < first) {
    return bad_input("{} is not a number in plain digits, or an ascending range such as 1-500",
                     in_quotes(text));
  }
  if (last > most) {
    return bad_input("{} goes beyond {}", in_quotes(text), most);
  }
  return Range<uint64_t>{first, last + 1};
}

Result<RangeSet<uint64_t>> parse_number_list(std::string_view text, uint64_t most) {
  std::vector<Range<uint64_t>> ranges;
  for (const absl::string_view item : absl::StrSplit(for_absl(text), ',')) {
    const Result<Range<uint64_t>> range = parse_number_range({item.data(), item.size()}, most);
    PLUCK_TRY(range);
    ranges.push_back(*range);
  }
  return union_of(std::move(ranges));
}

}  // namespace pluck

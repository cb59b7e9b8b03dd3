#include "records/query_text.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <optional>

namespace pluck {
namespace {

std::optional<absl::Time> parse_iso(std::string text) {
  absl::StrReplaceAll({{",", "."}, {"UTC", "Z"}}, &text);
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S %Ez", "%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M %Ez",
                             "%Y-%m-%d %H:%M %Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return time;
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_date(std::string_view text) {
  int64_t count = 0;
  return !absl::SimpleAtoi(for_absl(text), &count);
}

Result<DetectorTime> parse_time(std::string_view text, Duration clock_offset) {
  if (int64_t count = 0; absl::SimpleAtoi(for_absl(text), &count)) {
    return detector_time(count);
  }
  const std::optional<absl::Time> time = parse_iso(std::string(text));
  if (!time && parse_iso(std::string(text) + "Z")) {
    return bad_input("{} has no time zone; add Z for UTC, or an offset such as +01:00", in_quotes(text));
  }
  if (!time) {
    return bad_input(
        "{} is not a time; give whole nanoseconds or such as 2027-01-08T10:34:50.25Z, in quotes if it has a "
        "space",
        in_quotes(text));
  }
  if (*time < absl::UnixEpoch() || *time > absl::FromUnixNanos(INT64_MAX)) {
    return bad_input("{} is not between the years 1970 and 2262", in_quotes(text));
  }
  return detector_time(
      absl::ToUnixNanos(std::max(*time + absl::FromChrono(clock_offset), absl::UnixEpoch())));
}

Result<RangeSet<uint64_t>> parse_trigger_lines(std::string_view text) {
  if (text.size() > max_trigger_file_bytes) {
    return bad_input("it is longer than the limit of {} MiB", max_trigger_file_bytes >> 20);
  }
  if (text.find('\0') != std::string_view::npos) {
    return bad_input("it has zero bytes, as UTF-16 text and compressed files do; give plain UTF-8 text");
  }
  std::vector<Range<uint64_t>> ranges;
  uint64_t number = 0;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(for_absl(text), "\xEF\xBB\xBF"), '\n')) {
    ++number;
    line = absl::StripAsciiWhitespace(line);
    if (line.find('\r') != absl::string_view::npos) {
      return bad_input("its lines end in CR alone; end them with LF or CRLF");
    }
    if (line.empty() || line == "#" || absl::StartsWith(line, "# ")) {
      continue;
    }
    const Result<Range<uint64_t>> range = parse_number_range({line.data(), line.size()}, max_trigger_number);
    if (!range) {
      return bad_input("line {}: {}. Write one trigger number a line, and \"# \" before any other text",
                       number, range.error().message);
    }
    ranges.push_back(*range);
  }
  return union_of(std::move(ranges));
}

}  // namespace pluck

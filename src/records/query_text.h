// The parts of a query as people and their programs write them. An error names the text, and not its option.
#pragma once

#include <string_view>

#include "core/number_text.h"
#include "core/range.h"
#include "core/result.h"

namespace pluck {

/// Detector nanoseconds, or ISO 8601 with a zone, in which a space may stand for the T. Such a date is on the
/// hosts' clocks, of which detector time is `clock_offset` ahead.
Result<DetectorTime> parse_time(std::string_view text, Duration clock_offset = {});
/// For a text that parse_time() takes: whether it is no count of nanoseconds. See RecordQuery::dates.
bool is_date(std::string_view text);

inline constexpr size_t max_trigger_file_bytes = 128U << 20;
/// A number or a range on each line, in any order. Blank lines are passed over, and so are those that begin
/// with "# ", which a spreadsheet's #N/A does not.
Result<RangeSet<uint64_t>> parse_trigger_lines(std::string_view text);

}  // namespace pluck

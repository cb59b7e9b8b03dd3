// Dates are detector times less `clock_offset_s`, so each run keeps the offset that it was taken with.
#pragma once

#include "format/page.h"

namespace pluck {

/// Every page repeats them. Beyond this the oldest runs get the offset that came after theirs.
inline constexpr size_t max_clock_offsets = 32;

/// For the run that has just started. A log of format 5 keeps none.
void note_clock_offset(LogState& state, Duration offset);
/// Nothing if the log has none at all.
std::optional<Duration> clock_offset_of(const LogState& state, RunNumber run);

}  // namespace pluck

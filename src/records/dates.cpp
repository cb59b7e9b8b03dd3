#include "records/dates.h"

#include <absl/time/time.h>

namespace pluck {
namespace {

std::string written_as(const char* format, DetectorTime time, Duration clock_offset) {
  return absl::FormatTime(format, absl::FromUnixNanos(nanoseconds(time)) - absl::FromChrono(clock_offset),
                          absl::UTCTimeZone());
}

}  // namespace

std::string in_utc(DetectorTime time, Duration clock_offset) {
  return written_as("%Y-%m-%d %H:%M:%E9SZ", time, clock_offset);
}

std::string second_in_utc(DetectorTime time, Duration clock_offset) {
  return written_as("%Y-%m-%d %H:%M:%SZ", time, clock_offset);
}

}  // namespace pluck

// Detector times as dates. Those are on the hosts' clocks, of which detector time is `clock_offset` ahead.
#pragma once

#include <string>

#include "core/units.h"

namespace pluck {

/// Such as "2027-01-05 12:30:00.250000000Z".
std::string in_utc(DetectorTime time, Duration clock_offset);
/// The same without the fraction.
std::string second_in_utc(DetectorTime time, Duration clock_offset);

}  // namespace pluck

// Links' arrears, as one leader hands them to the next in each page.
#pragma once

#include <span>
#include <vector>

#include "trigger/readouts/run_clock.h"

namespace pluck {

/// Both are ascending. Neighbours share an entry, with the earliest time, and so do all that there is no room
/// for.
std::vector<LinksBehind> arrears_for_log(std::span<const Arrears> arrears, const RunClock& clock);

std::vector<Arrears> arrears_from_log(std::span<const LinksBehind> behind, const RunClock& clock,
                                      const Geometry& detector);

}  // namespace pluck

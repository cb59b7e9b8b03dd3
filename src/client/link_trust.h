// Tells a link's readout node to believe the link's present time, and waits until samples are kept again.
#pragma once

#include "core/config.h"
#include "core/result.h"
#include "format/link_trouble.h"

namespace pluck {

/// Returns how far that time is ahead of the host's clock, or nothing if it was believed already.
Result<std::optional<Duration>> trust_link(const Config& config, LinkId link);

}  // namespace pluck

#pragma once

#include "client/finders.h"
#include "format/hit_messages.h"

namespace pluck {

/// Each channel's pedestal, noise and rate, for these links in order. A link has no channels if it was not
/// searched in the last second, or its finder is silent. It fails if all are.
Result<std::vector<LinkFigures>> read_channels(const Config& config, const RangeSet<LinkId>& links);

}  // namespace pluck

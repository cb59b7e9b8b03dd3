// The table [hits], and the finders that it switches on.
#pragma once

#include "config/section.h"
#include "core/config.h"

namespace pluck {

void read_hits(Section& root, Config& config);

/// Adds one beside each readout node. Their numbers and ports follow all others, so that they shift none.
void add_finders(Section& root, Config& config);

}  // namespace pluck

#pragma once

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Waits for the copies that repair still owes, and has the leader mark the log as ending here. The next
/// start then needs no operator even if two storage disks are lost meanwhile. The mark holds until the next
/// page, so this comes last before the nodes are stopped. With no leader it does nothing.
Result<> mark_clean_end(const Config& config, Duration limit);

}  // namespace pluck

#pragma once

#include "check/finding.h"
#include "launch/host.h"

namespace pluck {

/// The folders of `[archive]` as this host sees them, if it has an archiver, and then what a cluster that is
/// up says of them. `host` may be null.
Findings check_archive(const Config& config, const Host* host);

}  // namespace pluck

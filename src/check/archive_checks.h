#pragma once

#include "check/finding.h"
#include "launch/host.h"

namespace pluck {

/// What the cluster says of the folders of `[archive]`. It looks at them itself only in place of this host's
/// archiver, since a mount may hang. `host` may be null.
Findings check_archive(const Config& config, const Host* host);

}  // namespace pluck

#pragma once

#include "check/finding.h"
#include "core/config.h"

namespace pluck {

/// What the loss of one rack would cost beyond its own links. Nothing if no host has a rack.
Findings check_racks(const Config& config);

}  // namespace pluck

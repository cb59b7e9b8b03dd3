#pragma once

#include "core/config.h"
#include "core/result.h"
#include "format/version.h"

namespace pluck {

/// Whether cluster.format may be set so in the running cluster. It never falls, and every node that is not
/// retired must show that its program knows both the key and the format.
Result<> check_format_change(const Config& in_force, FormatVersion asked);

}  // namespace pluck

#pragma once

#include <optional>
#include <string>

#include "core/config.h"

namespace pluck {

/// Gives dumps that are all written the time for their second copies, until the deadline or until those stand
/// still. It takes and returns what is left, as describe_draining() puts it.
std::optional<std::string> wait_for_drain(const Config& config, std::optional<std::string> draining,
                                          Instant deadline);

}  // namespace pluck

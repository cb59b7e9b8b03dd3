#pragma once

#include <string>

#include "core/config.h"
#include "format/trigger_messages.h"

namespace pluck {

/// What waits for which nodes, and what would end that. Nothing if none is awaited.
std::optional<std::string> describe_awaited_readouts(const std::optional<TriggerStatus>& status,
                                                     const Config& config);

}  // namespace pluck

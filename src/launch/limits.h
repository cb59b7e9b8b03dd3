// What a process inherits from whatever has started it: signal handling, a umask, and limits.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "core/config.h"
#include "core/result.h"

namespace pluck {

/// Undoes what no parent can mean for this program, and what would make it fail in odd ways. Signals that
/// would end it stay ignored if they are, as under nohup. It comes before any thread.
void reset_inherited_state();

/// Fails, naming the limit, if the nodes could not work under this process's limits.
Result<> check_limits(const Config& config, std::span<const Node* const> nodes);
/// A limit on processor time lets nodes start, and ends them later.
std::optional<std::string> describe_time_limit();
/// A line on the limits that may be why a node fails, though they passed the check. Empty if there are none.
std::string describe_size_limits();

}  // namespace pluck

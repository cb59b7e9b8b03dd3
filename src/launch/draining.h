// Only a retired node knows of the blobs whose other copy is retired or lost too. So one that still works is
// left out of starts only once it has passed its data on.
#pragma once

#include <stop_token>

#include "client/status.h"
#include "core/config.h"

namespace pluck {

/// For a node that an operator has just retired. If it is not at work, its word is not waited for.
Result<> note_if_sick(const Config& config, const Node& node);

/// Ends the draining of the nodes that the status shows to have no copy left to make.
void note_drained_nodes(const Config& config, const ClusterStatus& status);
/// For a status that is shown to an operator, who may switch a retired node off as soon as it has no single
/// copies. So their count is left unknown, rather than zero, while a node that is at work here still drains.
void settle_draining(const Config& config, ClusterStatus& status);
/// Notes drained nodes until it is stopped. It asks for the status only while a node is draining.
void watch_draining_nodes(const Config& config, const std::stop_token& stop);

}  // namespace pluck

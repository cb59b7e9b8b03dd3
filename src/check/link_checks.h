#pragma once

#include "check/finding.h"
#include "launch/host.h"

namespace pluck {

/// Whether this host's kernel and network can carry its UDP links: the queues' size, and the MTU.
Findings check_links(const Host& host);

}  // namespace pluck

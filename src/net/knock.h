#pragma once

#include <functional>

#include "core/config.h"

namespace pluck {

class SocketWorld;

/// Dials a node's port only to see what happens. The callback comes once, later, and before a step of the
/// machine. A refusal means that the host is up and nothing listens there, or that a firewall says so.
/// Silence is none.
using Knock = std::function<void(const Node&, std::function<void(bool is_refused)>)>;

/// `world` and `config` must outlive it.
Knock knock_through(SocketWorld& world, const Config& config);

}  // namespace pluck

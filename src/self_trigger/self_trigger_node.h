#pragma once

#include "net/world.h"

namespace pluck {

/// It keeps nothing: what it needs after a restart is in the log and in the finders' slices. `world` and
/// `config` must outlive it.
std::unique_ptr<Machine> make_self_trigger(World& world, const Config& config);

}  // namespace pluck

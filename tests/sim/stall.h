#pragma once

#include "sim/trial.h"

namespace pluck::sim {

enum class Stall : uint8_t { trigger_nodes, killed_trigger_nodes, etcd, storage, builders };

/// A buffer of 10 s, as by default, and half of the wait and of the hold areas reserved for a type.
Config stall_config();
void begin_stall(Trial& trial, Stall stall, Duration length);
/// One stall under light traffic, which is short enough for the Reprieve. Nothing may be refused or have a
/// gap.
void run_stall(Trial& trial);

}  // namespace pluck::sim

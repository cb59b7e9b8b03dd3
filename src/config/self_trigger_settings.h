// The table [self_trigger], and the nodes that it switches on.
#pragma once

#include "config/section.h"
#include "core/config.h"

namespace pluck {

/// Of `config` it needs only what no run can change.
SelfTriggerSettings read_self_trigger(Section& root, const Config& config);
/// Call it after add_finders().
void add_self_triggers(Section& root, Config& config);

}  // namespace pluck

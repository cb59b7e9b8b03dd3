#pragma once

#include "core/config.h"
#include "core/result.h"

namespace pluck {

Result<> run_self_trigger(const Config& config, const Node& node);

}  // namespace pluck

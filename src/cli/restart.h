#pragma once

#include "launch/restart.h"

namespace pluck {

/// For RestartOptions::on_restart.
void tell_of_restart(const Node& node, const std::string& version, Duration took);

}  // namespace pluck

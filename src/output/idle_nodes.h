// What to call the nodes that the cluster does without (ClusterStatus::retired).
#pragma once

#include "core/config.h"

namespace pluck {

/// The spares and the nodes of no installed module. The rest are called retired.
inline bool is_called_spare(const Node& idle) {
  return idle.is_spare || idle.role == Role::readout || idle.role == Role::finder;
}

}  // namespace pluck

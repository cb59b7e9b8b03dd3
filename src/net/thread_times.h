// How this process's threads have spent their time, as the kernel's scheduler counts it.
#pragma once

#include <string>
#include <vector>

#include "core/units.h"

namespace pluck {

struct ThreadTime {
  uint32_t id = 0;
  std::string name;  ///< "main" for the first, and "other" for those that have no name of their own.
  Duration running{};
  Duration waiting{};  ///< Ready to run, but without a core.
};

/// A few system calls for each thread.
std::vector<ThreadTime> read_thread_times();

}  // namespace pluck

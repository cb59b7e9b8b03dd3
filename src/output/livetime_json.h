#pragma once

#include <string>

#include "records/livetime.h"

namespace pluck {

/// One object on one line, with times in nanoseconds.
std::string livetime_json(const Livetime& livetime);

}  // namespace pluck

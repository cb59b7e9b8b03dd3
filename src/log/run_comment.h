#pragma once

#include <string>

#include "core/result.h"

namespace pluck {

/// A comment must come back unchanged from JSON, HDF5 and Python.
Result<> check_comment(const std::string& comment);

}  // namespace pluck

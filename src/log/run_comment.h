#pragma once

#include <string>

#include "core/result.h"

namespace pluck {

/// Whether it comes back unchanged from JSON, HDF5 and Python.
Result<> check_is_text(std::string_view what, const std::string& text);
Result<> check_comment(const std::string& comment);

}  // namespace pluck

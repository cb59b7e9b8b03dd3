#pragma once

#include <pybind11/pybind11.h>

namespace pluck {

/// Adds HitStream to the module.
void bind_hit_stream(pybind11::module_& module);

}  // namespace pluck

// A page's checksum shows that it is what was written, not that it makes sense. Readers compute sizes and
// sample numbers only from entries that have passed these checks, within which nothing overflows.
#pragma once

#include "format/page.h"

namespace pluck {

/// Whether some configuration could have given these settings.
bool is_possible(const RunSettings& settings);
bool is_possible(const Accepted& accepted, const Geometry& detector);
/// Only for an `accepted` that is possible.
bool is_possible(std::span<const Gap> missing, const Accepted& accepted, const Geometry& detector);

}  // namespace pluck

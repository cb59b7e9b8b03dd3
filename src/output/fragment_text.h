#pragma once

#include "records/record.h"

namespace pluck {

/// Indented lines for people, on how many samples there are and which links lack some.
std::string describe_fragments(const Record& record, const Geometry& detector);

}  // namespace pluck

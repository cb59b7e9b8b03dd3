#pragma once

#include "records/record.h"

namespace pluck {

/// The options of a command that ask for this, and the text that they need on its standard input.
std::pair<std::vector<std::string>, std::string> as_options(const RecordQuery& query);

}  // namespace pluck

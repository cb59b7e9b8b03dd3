// What became of each trigger type's decisions, as `pluck status` and the web page show it.
#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "format/trigger_messages.h"

namespace pluck {

nlohmann::ordered_json types_json(std::span<const TypeCounts> types);
/// One line, which begins with the type.
std::string in_words(const TypeCounts& counts);

}  // namespace pluck

#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace pluck {

/// Parses a text or a stream. Printing and comparing take the stack for each level, so it throws
/// std::invalid_argument beyond the depth of any file of Pluck's.
template <class Input>
nlohmann::ordered_json parse_shallow_json(Input& input) {
  using Json = nlohmann::ordered_json;
  constexpr int most_levels = 16;
  return Json::parse(input, [](int level, Json::parse_event_t /*event*/, Json& /*value*/) {
    return level < most_levels ? true : throw std::invalid_argument("it is nested too deeply");
  });
}

}  // namespace pluck

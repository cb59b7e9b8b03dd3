#pragma once

#include <nlohmann/json.hpp>

#include "records/losses.h"

namespace pluck {

/// The members `records`, `samples_of_records` and `log_pages` are lists of [first, last].
nlohmann::ordered_json losses_json(const Losses& losses);
/// Throws if the object is malformed.
Losses losses_from_json(const nlohmann::ordered_json& object);

}  // namespace pluck

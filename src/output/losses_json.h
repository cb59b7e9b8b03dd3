#pragma once

#include <nlohmann/json.hpp>

#include "records/losses.h"

namespace pluck {

/// A list of [first, last].
template <class T>
nlohmann::ordered_json ranges_json(const RangeSet<T>& set) {
  auto list = nlohmann::ordered_json::array();
  for (const Range<T> range : set.ranges) {
    list.push_back({range.begin - T{0}, range.end - T{1}});
  }
  return list;
}

template <class T>
RangeSet<T> ranges_from_json(const nlohmann::ordered_json& list) {
  RangeSet<T> set;
  for (const nlohmann::ordered_json& range : list) {
    set.add({T{range.at(0).get<uint64_t>()}, T{range.at(1).get<uint64_t>() + 1}});
  }
  return set;
}

inline nlohmann::ordered_json losses_json(const Losses& losses) {
  return {{"records", ranges_json(losses.records)},
          {"samples_of_records", ranges_json(losses.damaged)},
          {"log_pages", ranges_json(losses.pages)},
          {"settings", losses.settings}};
}

/// Throws if the object is malformed.
inline Losses losses_from_json(const nlohmann::ordered_json& object) {
  return {.pages = ranges_from_json<PageNumber>(object.at("log_pages")),
          .records = ranges_from_json<uint64_t>(object.at("records")),
          .damaged = ranges_from_json<uint64_t>(object.at("samples_of_records")),
          .settings = object.at("settings")};
}

}  // namespace pluck

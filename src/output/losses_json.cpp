#include "output/losses_json.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

template <class T>
Json ranges_json(const RangeSet<T>& set) {
  Json list = Json::array();
  for (const Range<T> range : set.ranges) {
    list.push_back({range.begin - T{0}, range.end - T{1}});
  }
  return list;
}

template <class T>
RangeSet<T> ranges_from(const Json& list) {
  RangeSet<T> set;
  for (const Json& range : list) {
    set.add({T{range.at(0).get<uint64_t>()}, T{range.at(1).get<uint64_t>() + 1}});
  }
  return set;
}

}  // namespace

Json losses_json(const Losses& losses) {
  return {{"records", ranges_json(losses.records)},
          {"samples_of_records", ranges_json(losses.damaged)},
          {"log_pages", ranges_json(losses.pages)},
          {"settings", losses.settings}};
}

Losses losses_from_json(const Json& object) {
  return {.pages = ranges_from<PageNumber>(object.at("log_pages")),
          .records = ranges_from<uint64_t>(object.at("records")),
          .damaged = ranges_from<uint64_t>(object.at("samples_of_records")),
          .settings = object.at("settings")};
}

}  // namespace pluck

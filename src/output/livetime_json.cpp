#include "output/livetime_json.h"

#include "output/json.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

void add_account(Json& object, const TimeAccount& account) {
  object["live"] = account.live.count();
  for (const auto& [cause, length] : account.dead) {
    object["dead"][std::string(name_of(cause))] = length.count();
  }
  object["dead"]["excluded"] = account.excluded.count();
  object["large_backlog"] = account.large_backlog.count();
}

Json interval_json(const DeadInterval& interval) {
  Json modules = Json::array();
  for (const Range<ModuleId> range : interval.modules.ranges) {
    modules.push_back({range.begin.value, range.end.value});
  }
  return {{"begin", nanoseconds(interval.during.begin)},
          {"end", nanoseconds(interval.during.end)},
          {"cause", interval.cause},
          {"modules", std::move(modules)}};
}

Json type_json(const TypeLivetime& livetime) {
  Json object{{"type", livetime.type.empty() ? Json() : Json(livetime.type)}};
  add_account(object, livetime.detector);
  Json& modules = object["modules"] = Json::array();
  for (const TimeAccount& account : livetime.modules) {
    Json module{{"module", modules.size()}};
    add_account(module, account);
    modules.push_back(std::move(module));
  }
  if (livetime.intervals) {
    std::ranges::transform(*livetime.intervals, std::back_inserter(object["intervals"] = Json::array()),
                           interval_json);
  }
  return object;
}

}  // namespace

std::string livetime_json(const Livetime& livetime) {
  Json object{{"run", livetime.run.value},
              {"open", livetime.open},
              {"begin", nanoseconds(livetime.span.begin)},
              {"end", nanoseconds(livetime.span.end)},
              {"length", livetime.span.size().count()},
              {"types", Json::array()},
              {"excluded_links", Json::array()}};
  for (const TypeLivetime& type : livetime.types) {
    object["types"].push_back(type_json(type));
  }
  for (const auto& [link, length] : livetime.excluded_links) {
    object["excluded_links"].push_back({{"link", link.value}, {"excluded", length.count()}});
  }
  // These members are left out if they are empty, since an export compares its object with the one that it
  // has.
  for (const TimeRange outage : livetime.unmeasured_outages) {
    object["unmeasured_outages"].push_back(
        {{"begin", nanoseconds(outage.begin)}, {"end", nanoseconds(outage.end)}});
  }
  for (const auto& [type, factor, during, first_number] : livetime.prescales) {
    object["prescales"].push_back({{"type", type},
                                   {"prescale", factor},
                                   {"begin", nanoseconds(during.begin)},
                                   {"end", nanoseconds(during.end)},
                                   {"first_trigger", first_number}});
  }
  return json_text(object);
}

}  // namespace pluck

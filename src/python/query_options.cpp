#include "python/query_options.h"

#include "output/text.h"
#include "records/dates.h"

namespace pluck {

std::pair<std::vector<std::string>, std::string> as_options(const RecordQuery& query) {
  std::vector<std::string> options;
  const auto add = [&](std::string_view name, const auto& value) {
    options.push_back(fmt::format("--{}={}", name, value));
  };
  const auto as_given = [&](DetectorTime time, bool is_date) {
    return is_date ? in_utc(time, query.dates.clock_offset) : fmt::to_string(nanoseconds(time));
  };
  if (!query.numbers.empty()) {
    add("triggers-from", "-");
  }
  if (query.time) {
    add("from", as_given(query.time->begin, query.dates.of_time[0]));
    add("to", as_given(query.time->end, query.dates.of_time[1]));
  }
  for (const ModuleId module : query.modules) {
    add("module", module);
  }
  if (query.type) {
    add("type", *query.type);
  }
  if (query.key) {
    add("key", *query.key);
  }
  if (query.dump) {
    options.emplace_back(*query.dump ? "--dumps" : "--no-dumps");
  }
  if (query.incomplete) {
    options.emplace_back("--incomplete");
  }
  for (const std::string& links : range_names(query.excerpt.links)) {
    add("links", links);
  }
  if (const TimeRange between = query.excerpt.between; between != Excerpt::all_time) {
    options.insert(options.end(), {"--between", as_given(between.begin, query.dates.of_excerpt[0]),
                                   as_given(between.end, query.dates.of_excerpt[1])});
  }
  return {options,
          fmt::to_string(fmt::join(
              range_names(query.numbers & RangeSet<uint64_t>{{{1, max_trigger_number + 1}}}), "\n"))};
}

}  // namespace pluck

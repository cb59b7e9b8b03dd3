#include "cli/read_options.h"

#include "output/text.h"

namespace pluck {

Result<RecordQuery> ReadOptions::query() const {
  RecordQuery query = query_;
  if (query.time && query.time->end < query.time->begin) {
    return bad_input("--to is before --from");
  }
  for (const std::string& text : numbers_) {
    const size_t dash = text.find('-');
    int64_t first = 0;
    int64_t last = 0;
    if (!absl::SimpleAtoi(text.substr(0, dash), &first) ||
        !absl::SimpleAtoi(dash == std::string::npos ? text : text.substr(dash + 1), &last) || last < first) {
      return bad_input("{} is not a trigger number, or an ascending range such as 1-500", printable(text));
    }
    query.numbers.add({static_cast<uint64_t>(first), static_cast<uint64_t>(last) + 1});
  }
  return query;
}

void ReadOptions::add_filters_to(CLI::App& command) {
  command.add_option("numbers", numbers_, "Trigger numbers, or inclusive ranges such as 1-500")
      ->type_name("N");
  CLI::Option* from =
      add_integer<int64_t>(command, "--from", "Only windows that end after this detector time",
                           [&](int64_t ns) { time().begin = detector_time(ns); });
  CLI::Option* to = add_integer<int64_t>(command, "--to", "Only windows that begin before this detector time",
                                         [&](int64_t ns) { time().end = detector_time(ns); });
  const auto set_moment = [&](int64_t ns) {
    time() = {detector_time(ns), detector_time(std::min(ns, INT64_MAX - 1) + 1)};
  };
  add_integer<int64_t>(command, "--at", "Only windows that hold this detector time", set_moment)
      ->type_name("NS")
      ->excludes(from->type_name("NS"), to->type_name("NS"));
  add_integer<uint32_t>(command, "--module", "Only records with this module, or one of these if repeated",
                        [&](uint32_t module) { query_.modules.emplace_back(module); })
      ->type_name("M")
      ->trigger_on_parse();
  command.add_option_function<std::string>(
      "--type", [&](const std::string& type) { query_.type = type; }, "Only records of this type");
  command.add_option_function<std::string>(
      "--key", [&](const std::string& key) { query_.key = key; }, "Only records with this key");
}

}  // namespace pluck

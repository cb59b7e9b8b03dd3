#include "cli/read_options.h"

#include <unistd.h>

#include <cstring>

#include "client/run_search.h"
#include "core/files.h"
#include "records/query_text.h"

namespace pluck {
namespace {

Result<RangeSet<uint64_t>> read_trigger_file(const std::string& file) {
  std::string text;
  const auto read_all = [&](int descriptor) {
    std::vector<char> buffer(1U << 16);
    ssize_t got = 0;
    while (text.size() <= max_trigger_file_bytes &&
           (got = read(descriptor, buffer.data(), buffer.size())) > 0) {
      text.append(buffer.data(), got);
    }
    return got >= 0;
  };
  if (!(file == "-" ? read_all(STDIN_FILENO) : with_file(file, "read", read_all).has_value())) {
    return bad_input("cannot read {}: {}", file, std::strerror(errno));
  }
  return parse_trigger_lines(text).map_error(
      [&](const Error& error) { return bad_input("--triggers-from {}: {}", file, error.message).value(); });
}

GivenTime given_time(const std::string& name, const std::string& text) {
  option_value(name, parse_time(text));
  return {text};
}

}  // namespace

DetectorTime GivenTime::with(Duration clock_offset) const {
  return parse_time(text, clock_offset).value();
}

CLI::Option* add_ranges(CLI::App& command, const std::string& name, const std::string& purpose, uint32_t most,
                        std::function<void(Range<uint32_t>)> take) {
  const auto parse = [name, most, take = std::move(take)](const std::string& text) {
    const RangeSet<uint64_t> numbers =
        option_value(name, parse_number_list(text, std::min(most, UINT32_MAX - 1)));
    for (const auto [begin, end] : numbers.ranges) {
      take({static_cast<uint32_t>(begin), static_cast<uint32_t>(end)});
    }
  };
  return command.add_option_function<std::string>(name, parse, purpose)->trigger_on_parse();
}

CLI::Option* add_time(CLI::App& command, const std::string& name, const std::string& purpose,
                      std::function<void(GivenTime)> take) {
  const auto parse = [name, take = std::move(take)](const std::string& text) {
    take(given_time(name, text));
  };
  return command.add_option_function<std::string>(name, parse, purpose)->type_name("TIME");
}

CLI::Option* add_between(CLI::App& command, const std::string& purpose, std::optional<GivenStretch>& value) {
  using Texts = std::pair<std::string, std::string>;
  const auto take = [&value](const Texts& times) {
    value = {given_time("--between", times.first), given_time("--between", times.second)};
  };
  return command.add_option_function<Texts>("--between", take, purpose)->type_name("BEGIN END");
}

Result<RecordQuery> ReadOptions::query() const {
  RecordQuery query = query_;
  if (at_) {
    const DetectorTime at = at_->with(clock_offset);
    query.time = {at, std::min(at, DetectorTime::max() - 1ns) + 1ns};
  } else if (from_ || to_) {
    query.time = {from_ ? from_->with(clock_offset) : DetectorTime{},
                  to_ ? to_->with(clock_offset) : DetectorTime::max()};
  }
  if (between_) {
    query.excerpt.between = {between_->first.with(clock_offset), between_->second.with(clock_offset)};
    if (query.excerpt.between.empty()) {
      return bad_input("--between: the end must be after the beginning");
    }
  }
  const auto is_dated = [](const std::optional<GivenTime>& given) { return given && is_date(given->text); };
  query.dates = {{is_dated(at_ ? at_ : from_), is_dated(at_ ? at_ : to_)},
                 {between_ && is_date(between_->first.text), between_ && is_date(between_->second.text)},
                 clock_offset};
  if (query.time && query.time->end < query.time->begin) {
    return bad_input("--to is before --from");
  }
  if (trigger_file_) {
    Result<RangeSet<uint64_t>> listed = read_trigger_file(*trigger_file_);
    PLUCK_TRY(listed);
    query.numbers = std::move(*listed);
  }
  for (const std::string& text : numbers_) {
    const Result<Range<uint64_t>> range = parse_number_range(text);
    PLUCK_TRY(range);
    query.numbers.add(*range);
  }
  if (trigger_file_ && query.numbers.empty()) {
    query.numbers.add({0, 1});  // No trigger has this number, while an empty set would mean all.
  }
  return query;
}

Result<> ReadOptions::for_each_run(Reader& reader, const RecordQuery& query,
                                   const std::function<Result<>(const RunInfo&)>& visit) const {
  const Result<std::vector<RunNumber>> runs = spans_runs() ? runs_to_search(reader, query) : std::vector{run};
  PLUCK_TRY(runs);
  Result<> all;
  for (const RunNumber number : *runs) {
    const Result<> one = reader.find_run(number).and_then([&](const RunInfo& found) -> Result<> {
      PLUCK_TRY(query.check_fits(found));
      return visit(found);
    });
    if (!one && !all) {
      all.error().message += "\n" + one.error().message;
    } else if (!one) {
      all = one;
    }
  }
  return all;
}

void ReadOptions::add_excerpt_to(CLI::App& command) {
  add_ranges(
      command, "--links", "Read only these links, such as 70-79,133", UINT32_MAX,
      [&](Range<uint32_t> links) { query_.excerpt.links.add({LinkId{links.begin}, LinkId{links.end}}); })
      ->type_name("LINKS");
  add_between(command, "Read only the samples from one time up to another", between_);
}

void ReadOptions::add_filters_to(CLI::App& command) {
  command.add_option("numbers", numbers_, "Trigger numbers, or inclusive ranges such as 1-500")
      ->type_name("N");
  command
      .add_option_function<std::string>(
          "--triggers-from", [&](const std::string& file) { trigger_file_ = file; },
          "Trigger numbers from a file, one a line, or from standard input with -")
      ->type_name("FILE");
  CLI::Option* from = add_time(command, "--from", "Only windows that end after this time",
                               [&](GivenTime given) { from_ = std::move(given); });
  CLI::Option* to = add_time(command, "--to", "Only windows that begin before this time",
                             [&](GivenTime given) { to_ = std::move(given); });
  add_time(command, "--at",
           "Only windows that hold this time, in nanoseconds or as 2027-01-08T10:34:50.25Z; without --run, "
           "in any run",
           [&](GivenTime given) { at_ = std::move(given); })
      ->excludes(from, to);
  command.add_flag("--all-runs", all_runs_, "Search every run")->excludes("--run");
  command.add_flag("--incomplete", query_.incomplete, "Only records with gaps");
  CLI::Option* dumps = command.add_flag_callback("--dumps", [&] { query_.dump = true; }, "Only dumps");
  command.add_flag_callback("--no-dumps", [&] { query_.dump = false; }, "All but dumps")->excludes(dumps);
  add_ranges(command, "--module", "Only records with one of these modules, such as 4-7,12; may be repeated",
             UINT16_MAX,
             [&](Range<uint32_t> modules) {
               for (uint32_t module = modules.begin; module < modules.end; ++module) {
                 query_.modules.emplace_back(module);
               }
             })
      ->type_name("M");
  command.add_option_function<std::string>(
      "--type", [&](const std::string& type) { query_.type = type; }, "Only records of this type");
  command.add_option_function<std::string>(
      "--key", [&](const std::string& key) { query_.key = key; }, "Only records with this key");
}

}  // namespace pluck

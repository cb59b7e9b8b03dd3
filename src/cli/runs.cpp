// pluck runs
#include <fmt/ranges.h>

#include "cli/reading.h"
#include "client/known_losses.h"
#include "core/wording.h"
#include "output/json.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t max_named_runs = 20;

template <class T, class Convert = std::identity>
Json json_or_null(const std::optional<T>& value, Convert convert = {}) {
  return value ? Json(convert(*value)) : Json();
}

void print_json(const RunSummary& run) {
  Json line{{"run", run.run.value},
            {"phase", json_or_null(run.phase, [](RunPhase phase) { return name_of(phase); })},
            {"started_at", json_or_null(run.started_at, nanoseconds)},
            {"stopped_at", json_or_null(run.stopped_at, nanoseconds)},
            {"comment", run.comment},
            {"saved", json_or_null(run.saved)},
            {"incomplete", json_or_null(run.incomplete)},
            {"samples", name_of(run.samples)},
            {"cut_short", run.is_cut_short}};
  if (!run.origin.empty()) {
    line["origin"] = run.origin;
  }
  if (!run.lacks.empty()) {
    line["lacks"] = run.lacks;
  }
  print_bulk(json_text(line) + "\n");
}

void print_row(const std::array<std::string, 8>& cells) {
  const auto& [run, started, length, phase, saved, incomplete, samples, remarks] = cells;
  std::string row = fmt::format("{:>6}  {:<20}  {:>12}  {:<8}  {:>12}  {:>10}  {:<8}  {}", run, started,
                                length, phase, saved, incomplete, samples, remarks);
  row.erase(row.find_last_not_of(' ') + 1);
  print_bulk(row + "\n");
}

void print_readable(const RunSummary& run, bool with_origin, Duration clock_offset) {
  const auto count = [](std::optional<uint64_t> number) { return number ? fmt::to_string(*number) : "?"; };
  std::vector<std::string> remarks;
  if (with_origin) {
    remarks.push_back("origin " + run.origin);
  }
  if (run.is_cut_short) {
    remarks.emplace_back("cut short");
  }
  if (!run.lacks.empty()) {
    remarks.emplace_back("not whole");
  }
  if (!run.comment.empty()) {
    remarks.push_back(fmt::format("{:?}", run.comment));
  }
  print_row(
      {fmt::to_string(run.run.value), run.started_at ? second_in_utc(*run.started_at, clock_offset) : "?",
       run.started_at && run.stopped_at ? fmt::format("{:.3f}", seconds(*run.stopped_at - *run.started_at))
       : run.lacks.empty()              ? "-"
                                        : "?",
       std::string(run.phase ? name_of(*run.phase) : "?"), count(run.saved), count(run.incomplete),
       std::string(name_of(run.samples)), fmt::to_string(fmt::join(remarks, ", "))});
}

Result<> list_runs(const Source& source, bool json) {
  const Result<std::unique_ptr<Reader>> reader = source.open();
  PLUCK_TRY(reader);
  const Result<std::vector<RunSummary>> runs = (*reader)->runs();
  PLUCK_TRY(runs);
  const Result<Duration> clock_offset = source.clock_offset();
  PLUCK_TRY(clock_offset);
  const bool is_ambiguous = std::ranges::adjacent_find(*runs, {}, &RunSummary::run) != runs->end();
  if (!json) {
    print_row({"run", "started", "length s", "phase", "saved", "incomplete", "samples", ""});
  }
  std::vector<std::string> lacking;
  for (const RunSummary& run : *runs) {
    json ? print_json(run) : print_readable(run, is_ambiguous, run.clock_offset.value_or(*clock_offset));
    if (!run.lacks.empty()) {
      lacking.push_back(fmt::format("run {} ({})", run.run, run.lacks));
    }
  }
  const Result<std::optional<std::string>> losses = find_known_losses(**reader);
  PLUCK_TRY(losses);
  if (*losses) {
    fmt::print(stderr,
               "pluck: {}. These counts are as the records were saved; `pluck list --incomplete` has those "
               "that lack samples now.\n",
               **losses);
  }
  if (!lacking.empty()) {
    return loss("not whole: {}", some_of(lacking, max_named_runs));
  }
  return {};
}

void describe(CommandLine& line) {
  auto json = std::make_shared<bool>();
  add_reading(line, "runs", "List the runs, with their times and counts", [json](const Source& source) {
    return list_runs(source, *json);
  }).add_flag("--json", *json, "Print one JSON object a line");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck

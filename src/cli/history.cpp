// pluck history
#include <spdlog/spdlog.h>

#include "cli/command_line.h"
#include "cli/terminal.h"
#include "logbook/logbook_calls.h"
#include "output/json.h"
#include "output/text.h"
#include "records/query_text.h"

namespace pluck {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  std::optional<std::string> since;
  bool json = false;
};

void print_json(const LogbookEntry& entry) {
  const std::optional<Duration> lasted = entry.lasted();
  const Json line{{"kind", entry.kind},
                  {"severity", entry.severity.empty() ? Json() : Json(entry.severity)},
                  {"text", entry.text},
                  {"raised", nanoseconds(entry.raised)},
                  {"cleared", entry.cleared ? Json(nanoseconds(*entry.cleared)) : Json()},
                  {"times", entry.times},
                  {"lasted_s", lasted ? Json(seconds(*lasted)) : Json()}};
  print_bulk(json_text(line) + "\n");
}

void print_row(std::string_view time, std::string_view length, std::string_view kind, std::string_view text) {
  print_bulk(fmt::format("{:<20}  {:>9}  {:<18}  {}\n", time, length, kind, text));
}

void print_readable(const LogbookEntry& entry, Duration clock_offset) {
  std::string length = entry.cleared ? "" : "not over";
  if (const Duration lasted = entry.lasted().value_or(0ns); lasted > 0ns) {
    length = length_in_words(lasted);
  }
  const std::string until = entry.cleared ? "until " + second_in_utc(*entry.cleared, clock_offset) : "so far";
  print_row(second_in_utc(entry.raised, clock_offset), length, entry.kind,
            entry.times > 1 ? fmt::format("{} times {}: {}", entry.times, until, entry.text) : entry.text);
}

Result<> show_history(const Config& config, const Options& options) {
  const Duration clock_offset = config.links.clock_offset;
  const Result<DetectorTime> since =
      options.since ? parse_time(*options.since, clock_offset) : DetectorTime{};
  PLUCK_TRY(since);
  const Result<GatheredLogbook> book = gather_logbook(config);
  PLUCK_TRY(book);
  if (!options.json) {
    print_row("time", "lasted", "kind", "what");
  }
  for (const LogbookEntry& entry : book->entries) {
    if (!entry.cleared || *entry.cleared >= *since) {
      options.json ? print_json(entry) : print_readable(entry, clock_offset);
    }
  }
  for (const NodeId node : book->silent) {
    if (config.node(node).role == Role::monitor) {
      std::fflush(stdout);
      spdlog::warn("{} does not answer, so alarms may have begun or ended since", config.node(node).name);
    }
  }
  return {};
}

void describe(CommandLine& line) {
  auto options = std::make_shared<Options>();
  CLI::App& command = line.add("history", "List past alarms, changes of leader and commands, oldest first",
                               [options](const Config& config) { return show_history(config, *options); });
  command.add_option("--since", options->since, "Leave out what was over before this time")
      ->type_name("TIME");
  command.add_flag("--json", options->json, "Print one JSON object a line");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck

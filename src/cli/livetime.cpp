// pluck livetime
#include "cli/reading.h"
#include "client/run_watch.h"
#include "output/livetime_json.h"
#include "output/text.h"

namespace pluck {
namespace {

void print_heading(const TimeAccount& account) {
  fmt::print("{:<12} {:>7} {:>13}", "modules", "live %", "live s");
  for (const auto& [cause, length] : account.dead) {
    fmt::print(" {:>11}", name_of(cause));
  }
  fmt::print(" {:>11}  | {:>13}\n", "excluded", name_of(DeadCause::large_backlog));
}

void print_row(std::string_view name, const TimeAccount& account, Duration run_length) {
  const double percent = 100 * seconds(account.live) / seconds(std::max<Duration>(run_length, 1ns));
  fmt::print("{:<12} {:>7.3f} {:>13.6f}", name, percent, seconds(account.live));
  for (const auto& [cause, length] : account.dead) {
    fmt::print(" {:>11.6f}", seconds(length));
  }
  fmt::print(" {:>11.6f}  | {:>13.6f}\n", seconds(account.excluded), seconds(account.large_backlog));
}

/// Neighbouring modules with the same figures share a row.
void print_table(const TypeLivetime& livetime, Duration run_length) {
  print_heading(livetime.detector);
  const std::vector<TimeAccount>& modules = livetime.modules;
  for (size_t first = 0, last = 0; first < modules.size(); first = ++last) {
    while (last + 1 < modules.size() && modules[last + 1] == modules[first]) {
      ++last;
    }
    print_row(first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last), modules[first],
              run_length);
  }
}

void print_intervals(std::span<const DeadInterval> intervals, Duration clock_offset) {
  fmt::print("\n{:<30}  {:>13}  {:<10}  {}\n", "dead from", "for s", "cause", "modules");
  for (const auto& [during, cause, modules] : intervals) {
    fmt::print("{}  {:>13.6f}  {:<10}  {}\n", in_utc(during.begin, clock_offset), seconds(during.size()),
               cause, list_ranges(modules));
  }
}

void print_prescales(std::span<const PrescaleSpell> spells, Duration clock_offset) {
  if (!spells.empty()) {
    fmt::print("\n{:<30}  {:>13}  {:>10}  {:>12}  {}\n", "prescale from", "for s", "one in", "from trigger",
               "type");
  }
  for (const auto& [type, factor, during, first_number] : spells) {
    fmt::print("{}  {:>13.6f}  {:>10}  {:>12}  {}\n", in_utc(during.begin, clock_offset),
               seconds(during.size()), factor, first_number, printable(type));
  }
}

void print_readable(const Livetime& livetime, Duration clock_offset) {
  fmt::print("Run {} {} {:.6f} s{}.\n", livetime.run, livetime.open ? "has lasted" : "lasted",
             seconds(livetime.span.size()), livetime.open ? " so far" : "");
  for (const TimeRange outage : livetime.unmeasured_outages) {
    fmt::print(
        "That length is not certain: an outage of {:.6f} s is known only from the time of day, and is off by "
        "any "
        "step of the clocks in it.\n",
        seconds(outage.size()));
  }
  for (const TypeLivetime& type : livetime.types) {
    const std::string others = livetime.types.size() == 1 ? "All types" : "Types without a share";
    fmt::print("\n{}\n", type.type.empty() ? others : "Type " + printable(type.type));
    print_table(type, livetime.span.size());
    if (type.intervals) {
      print_intervals(*type.intervals, clock_offset);
    }
  }
  print_prescales(livetime.prescales, clock_offset);
  std::map<Duration, RangeSet<LinkId>> excluded;
  for (const auto& [link, length] : livetime.excluded_links) {
    excluded[length].add({link, link + 1});
  }
  for (const auto& [length, links] : excluded) {
    fmt::print("Link {} was excluded for {:.6f} s.\n", list_ranges(links), seconds(length));
  }
}

Result<> livetime(const Source& source, const RunOptions& options, LivetimeDetail detail) {
  const Result<std::unique_ptr<Reader>> client = source.open();
  PLUCK_TRY(client);
  const Result<RunWatch> watch = RunWatch::open(**client, options.run);
  PLUCK_TRY(watch);
  if (options.json) {
    fmt::print("{}\n", livetime_json(watch->livetime(detail)));
  } else {
    print_readable(watch->livetime(detail), watch->run().clock_offset);
  }
  if (const Result<> whole = check_whole(watch->run(), watch->losses()); !whole) {
    return loss("{}. These figures lack the dead time and pauses that may have been logged there",
                whole.error().message);
  }
  return {};
}

void describe(CommandLine& line) {
  auto options = std::make_shared<RunOptions>();
  auto intervals = std::make_shared<bool>();
  add_run_reading(line, "livetime", "Show a run's live and dead time by module, type and cause", options,
                  [=](const Source& source) {
                    return livetime(source, *options,
                                    *intervals ? LivetimeDetail::intervals : LivetimeDetail::totals);
                  })
      .add_flag("--intervals", *intervals, "Also list each dead interval, with its time, cause and modules");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck

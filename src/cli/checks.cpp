// pluck replay and pluck verify
#include <fmt/ranges.h>

#include "cli/reading.h"
#include "core/wording.h"
#include "output/json.h"
#include "output/losses_json.h"
#include "output/record_json.h"
#include "verify/replay.h"

namespace pluck {
namespace {

void print_selection(const Record& record, const ModuleList& modules, bool json) {
  Text text;
  const TimeRange window = record.window();
  if (json) {
    fmt::format_to(fmt::appender(text), FMT_COMPILE(R"({{"trigger":{},)"), record.number());
    append_selection(text, window, modules);
    append(text, "}\n");
  } else {
    fmt::format_to(fmt::appender(text), "{:>8}  [{}, {})  modules {}\n", record.number(),
                   nanoseconds(window.begin), nanoseconds(window.end), fmt::join(modules, ","));
  }
  print_bulk({text.data(), text.size()});
}

Result<> replay(const Source& source, const RunOptions& options) {
  const Result<std::unique_ptr<Reader>> client = source.open();
  PLUCK_TRY(client);
  const Result<RunInfo> run = (*client)->find_run(options.run);
  PLUCK_TRY(run);
  Replay selections(run->settings);
  Losses losses;
  PLUCK_TRY((*client)->read_records(
      *run, {.unsaved = RecordQuery::Unsaved::include, .with_packs = false, .as_saved = true},
      [&](const Record& record) {
        if (losses.records.contains(record.number() - 1)) {
          selections.resume_at(record.accepted);
        }
        print_selection(record, selections.next(record.accepted), options.json);
        return Result<>();
      },
      &losses));
  if (selections.faults().count == 0 || losses.settings) {
    PLUCK_TRY(check_whole(*run, losses));
  }
  if (!options.json && selections.faults().count == 0) {
    print_bulk(
        fmt::format("All {} selections of run {} agree with the log.\n", selections.triggers(), options.run));
  }
  return report_faults(selections.faults(), options.run);
}

void print_json(const VerifyReport& report, RunNumber run) {
  const nlohmann::ordered_json summary{{"run", run.value},
                                       {"ok", report.ok()},
                                       {"accepted", report.accepted},
                                       {"records", report.records},
                                       {"incomplete", report.incomplete},
                                       {"records_checked", report.records_checked},
                                       {"fragments", report.fragments},
                                       {"sample_bytes", report.sample_bytes},
                                       {"values_checked", report.values_checked},
                                       {"pages", report.pages},
                                       {"packs", report.packs},
                                       {"single_rack_blobs", report.single_rack_blobs},
                                       {"archive_files", report.archive_files},
                                       {"lost", losses_json(report.losses)},
                                       {"faults", report.faults.count},
                                       {"first_faults", report.faults.described}};
  fmt::print("{}\n", json_text(summary));
}

void print_readable(const VerifyReport& report, RunNumber run, VerifyPart part) {
  const std::string what =
      part.count > 1 ? fmt::format("Part {} of {} of run", part.index + 1, part.count) : "Run";
  fmt::print("{} {} {}.\n", what, run, report.ok() ? "verifies" : "does NOT verify");
  fmt::print("  {} of {}, {} of them incomplete\n", counted(report.records, "record"),
             counted(report.accepted, "accepted trigger"), report.incomplete);
  fmt::print("  {} fragments with {:.1f} MB of samples, checked by {}\n", report.fragments,
             megabytes(report.sample_bytes), report.values_checked ? "checksum and value" : "checksum");
  fmt::print("  {} and {}, checked {}\n", counted(report.pages, "log page"), counted(report.packs, "pack"),
             report.archive.empty()
                 ? "for two good copies"
                 : fmt::format("with {} of {}", counted(report.archive_files, "file"), report.archive));
  if (report.single_rack_blobs > 0) {
    fmt::print("  {} of them found in one rack only\n", report.single_rack_blobs);
  }
}

struct VerifyArguments : RunOptions {
  VerifyPart part;
};

VerifyPart parse_part(const std::string& text) {
  const size_t slash = text.find('/');
  uint32_t place = 0;
  uint32_t count = 0;
  if (slash == std::string::npos || !absl::SimpleAtoi(text.substr(0, slash), &place) ||
      !absl::SimpleAtoi(text.substr(slash + 1), &count) || place < 1 || place > count) {
    throw CLI::ValidationError("--part", fmt::format("{:?} is not K/N, with K from 1 to N", text));
  }
  return {place - 1, count};
}

Result<> verify(const Source& source, const VerifyArguments& options) {
  ProgressLine progress;
  const auto show = [&](uint64_t records) { progress.show(fmt::format("Verifying: {} records", records)); };
  const Result<VerifyReport> report =
      verify_run(source, options.run, {.part = options.part, .on_progress = show});
  progress.clear();
  PLUCK_TRY(report);
  if (options.json) {
    print_json(*report, options.run);
  } else {
    print_readable(*report, options.run, options.part);
  }
  return report_faults(report->faults, options.run);
}

void describe(CommandLine& line) {
  auto replaying = std::make_shared<RunOptions>();
  add_run_reading(line, "replay", "Compute a run's selections again from its log", replaying,
                  [replaying](const Source& source) { return replay(source, *replaying); });
  auto verifying = std::make_shared<VerifyArguments>();
  CLI::App& command =
      add_run_reading(line, "verify", "Check a run's records, copies and samples", verifying,
                      [verifying](const Source& source) { return verify(source, *verifying); });
  command
      .add_option_function<std::string>(
          "--part", [verifying](const std::string& text) { verifying->part = parse_part(text); },
          "Check only the Kth of N parts, so that N machines share the work")
      ->type_name("K/N");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck

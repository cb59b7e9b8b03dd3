// pluck export and pluck release
#include "export/export.h"

#include <nlohmann/json.hpp>

#include "cli/copy_options.h"
#include "cli/read_options.h"
#include "cli/reading.h"
#include "core/wording.h"
#include "export/release.h"
#include "output/losses_json.h"

namespace pluck {
namespace {

constexpr unsigned max_workers = 256;

OnProgress shown_in(ProgressReport& report, std::string_view verb) {
  return [&report, verb](Progress progress) {
    report.show(verb, progress.records, progress.sample_bytes, " of samples");
  };
}

void print_summary(const Manifest& manifest, const std::filesystem::path& folder, bool json) {
  uint64_t records = 0;
  uint64_t bytes = 0;
  for (const ExportFile& file : manifest.files) {
    records += file.records;
    bytes += file.bytes;
  }
  if (json) {
    nlohmann::ordered_json summary{{"run", manifest.run.value},
                                   {"finished", manifest.finished},
                                   {"records", records},
                                   {"files", manifest.files.size()},
                                   {"bytes", bytes}};
    if (!manifest.losses.empty()) {
      summary["lost"] = losses_json(manifest.losses);
    }
    fmt::print("{}\n", summary.dump());
    return;
  }
  fmt::print("{} holds {} of run {}: {:.1f} MB in {}.\n", folder.native(), counted(records, "record"),
             manifest.run, megabytes(bytes), counted(manifest.files.size(), "file"));
  if (!manifest.awaited_dumps.empty()) {
    fmt::print("The export is not finished: {}. Repeat the command later, or give --follow.\n",
               not_saved_yet(manifest.awaited_dumps));
  } else if (!manifest.finished) {
    fmt::print("The run is still open. Repeat the command to add later records, or give --follow.\n");
  }
}

Result<> export_one(const Source& source, ExportOptions options, bool json) {
  ProgressReport progress;
  options.on_progress = shown_in(progress, "Exporting");
  const Result<Exported> exported = export_run(source, options);
  progress.clear();
  PLUCK_TRY(exported);
  print_summary(exported->manifest, options.folder, json);
  if (const Result<>& whole = exported->whole; !whole) {
    return loss(
        "{}\nThis export has those gaps. If the data comes back, repeat the command or export to a new "
        "folder.",
        whole.error().message);
  }
  return {};
}

Result<> export_command(const Source& source, const ReadOptions& reading, ExportOptions options) {
  const Result<RecordQuery> selection = reading.query();
  PLUCK_TRY(selection);
  options.selection = *selection;
  if (!reading.spans_runs()) {
    options.run = reading.run;
    return export_one(source, options, reading.json);
  }
  const Result<std::unique_ptr<Reader>> reader = source.open();
  PLUCK_TRY(reader);
  RecordQuery search = *selection;
  search.unsaved = options.follow ? RecordQuery::Unsaved::stop : RecordQuery::Unsaved::include;
  PLUCK_TRY(reading.for_each_run(**reader, search, [&](const RunInfo& run) {
    options.run = run.number;
    return export_one(source, options, reading.json);
  }));
  return options.run != RunNumber{} ? Result<>() : failure("no record of any run matches");
}

Result<> release_command(const Config& config, const RunOptions& run, ReleaseOptions options) {
  ProgressReport progress;
  options.run = run.run;
  options.on_progress = shown_in(progress, "Comparing");
  const Result<ReleaseReport> report = release_run(config, options);
  progress.clear();
  PLUCK_TRY(report);
  if (run.json) {
    const nlohmann::ordered_json summary{{"run", run.run.value},
                                         {"released", report->was_released || !options.dry_run},
                                         {"records_checked", report->checked.records}};
    fmt::print("{}\n", summary.dump());
  } else if (report->was_skipped) {
    fmt::print("A salvage skipped run {}, so it has no records to compare. {}\n", run.run,
               options.dry_run ? "Its samples can be deleted." : "The storage nodes now delete its samples.");
  } else if (report->was_released) {
    fmt::print("Run {} was released or archived before. The copies were not checked.\n", run.run);
  } else {
    fmt::print("Both copies hold all {}of run {}, {}. {}\n", options.accept_losses ? "that is left " : "",
               run.run, counted(report->checked.records, "record"),
               options.dry_run ? "It can be released." : "It is released.");
  }
  return {};
}

void add_workers(CLI::App& command, unsigned& workers) {
  bind_integer<unsigned>(command, "--jobs", workers,
                         "How many files to work on at once (default: to fit the machine)")
      ->check(within(1, max_workers));
}

void describe_export(CommandLine& line) {
  auto reading = std::make_shared<ReadOptions>();
  auto options = std::make_shared<ExportOptions>();
  CLI::App& command =
      add_run_reading(line, "export", "Write a run as HDF5 files, or resume doing so", reading,
                      [=](const Source& source) { return export_command(source, *reading, *options); });
  add_folder(command, "folder", options->folder, "Where to write");
  reading->add_filters_to(command);
  reading->add_excerpt_to(command);
  command
      .add_option_function<std::string>(
          "--layout",
          [=](const std::string& name) {
            options->layout = name == "tables" ? ExportLayout::tables : ExportLayout::groups;
          },
          "A group for each record (the default), or long compressed columns")
      ->check(CLI::IsMember({"groups", "tables"}))
      ->type_name("LAYOUT");
  CLI::Option* follow = command.add_flag("--follow", options->follow, "Go on until the run has stopped");
  command
      .add_option_function<double>(
          "--delay", [=](double delay) { options->follow_delay = from_seconds(delay); },
          "The longest that a followed record waits for its file to fill (default 10)")
      ->check(within(0, 86400))
      ->needs(follow)
      ->type_name("SECONDS");
  command
      .add_option_function<std::string>(
          "--file-size",
          [=](const std::string& text) { options->limits = {parse_file_size(text), UINT64_MAX, false}; },
          "Start a new file before one exceeds this, such as 1.5GB (default 256MiB or 250,000 fragments)")
      ->type_name("SIZE");
  add_workers(command, options->workers);
}

void describe_release(CommandLine& line) {
  auto run = std::make_shared<RunOptions>();
  auto options = std::make_shared<ReleaseOptions>();
  CLI::App& command =
      line.add("release", "Check two copies of a run's export, then free the run's disk space",
               [=](const Config& config) { return release_command(config, *run, *options); });
  add_folder(command, "first", options->copies[0], "A folder with the run's export");
  add_folder(command, "second", options->copies[1], "Another folder with a copy of it");
  run->add_to(command);
  command.add_flag("--dry-run", options->dry_run, "Check the copies, and release nothing");
  command.add_flag("--same-filesystem", options->same_filesystem,
                   "Accept two folders on one filesystem or disk, as safe all the same");
  command.add_flag("--accept-losses", options->accept_losses,
                   "Release a run of which the cluster has lost a part");
  add_workers(command, options->workers);
}

const Registration exporting(describe_export);
const Registration releasing(describe_release);

}  // namespace
}  // namespace pluck

// pluck archive
#include <csignal>

#include "archiver/archive_run.h"
#include "cli/copy_options.h"
#include "core/wording.h"
#include "output/json.h"
#include "output/losses_json.h"

namespace pluck {
namespace {

void print_json(const ArchiveReport& report) {
  nlohmann::ordered_json summary{{"run", report.run.value}, {"records", report.records},
                                 {"files", report.files},   {"bytes", report.bytes},
                                 {"mended", report.mended}, {"has_samples", report.has_samples}};
  if (!report.losses.empty()) {
    summary["lost"] = losses_json(report.losses);
  }
  fmt::print("{}\n", json_text(summary));
}

void print_text(const ArchiveReport& report) {
  fmt::print("Both folders hold {}run {}: {}, {:.1f} MB in {} each.\n",
             report.losses.empty() ? "" : "all that is left of ", report.run,
             counted(report.records, "record"), megabytes(report.bytes), counted(report.files, "file"));
  if (!report.losses.empty()) {
    fmt::print("Lost: {}{}.\n", report.losses.in_words(),
               report.was_freed ? ", unless a supplement with that has been moved away" : "");
  }
  if (!report.has_samples) {
    fmt::print("The run was released before, so its samples are only in its exports.\n");
  } else {
    fmt::print("The storage nodes {} its samples.\n", report.was_freed ? "had already freed" : "now free");
  }
}

Result<> archive_command(const Config& config, ArchiveOptions options, bool json) {
  std::signal(SIGXFSZ, SIG_IGN);  // So that `ulimit -f` gives a message.
  ProgressReport progress;
  options.on_progress = [&](const ArchiveProgress& now) { progress.show(now.doing, now.records, now.bytes); };
  options.on_note = [&](const std::string& note) {
    progress.clear();
    fmt::print(stderr, "{}\n", note);
  };
  const Result<ArchiveReport> report = archive_run(config, options);
  progress.clear();
  return report.map(json ? print_json : print_text);
}

void describe(CommandLine& line) {
  auto options = std::make_shared<ArchiveOptions>();
  auto json = std::make_shared<bool>();
  CLI::App& command =
      line.add("archive", "Write a stopped run to two folders, read both back, then free its disk space",
               [=](const Config& config) { return archive_command(config, *options, *json); });
  add_folder(command, "first", options->folders[0], "A folder that exists");
  add_folder(command, "second", options->folders[1], "Another, on another disk");
  add_integer<uint32_t>(command, "--run", "The run (default: the latest)", [=](uint32_t run) {
    options->run = RunNumber{run};
  })->type_name("N");
  command.add_flag("--json", *json, "Print one JSON object");
  command.add_flag("--same-filesystem", options->same_filesystem,
                   "Accept two folders on one filesystem or disk, as safe all the same");
  command.add_flag("--accept-losses", options->accept_losses,
                   "Free a run of which the cluster has lost a part");
  command
      .add_option("--new-folder", options->new_folders,
                  "Accept this empty folder in place of one that held runs")
      ->allow_extra_args(false)
      ->type_name("DIR");
  command
      .add_option_function<std::string>(
          "--file-size", [=](const std::string& text) { options->file_bytes = parse_file_size(text); },
          "Start a new file before one exceeds this (default 4GB)")
      ->type_name("SIZE");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck

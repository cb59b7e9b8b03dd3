// pluck archive
#include <csignal>

#include "archive/folder_worker.h"
#include "archiver/archive_run.h"
#include "archiver/scrubber.h"
#include "archiver/work_apart.h"
#include "archiver/worker_processes.h"
#include "cli/copy_options.h"
#include "core/wording.h"
#include "output/json.h"
#include "output/losses_json.h"
#include "output/text.h"

namespace pluck {
namespace {

void print_json(const ArchiveReport& report) {
  nlohmann::ordered_json summary{{"run", report.run.value}, {"records", report.records},
                                 {"files", report.files},   {"bytes", report.bytes},
                                 {"mended", report.mended}, {"has_samples", report.has_samples}};
  if (!report.losses.empty()) {
    summary["lost"] = losses_json(report.losses);
  }
  for (const Range<uint64_t> numbers : report.absent.ranges) {
    summary["absent_volumes"].push_back({numbers.begin, numbers.end - 1});
  }
  for (const Range<uint64_t> numbers : report.absent_dumps.ranges) {
    summary["absent_dumps"].push_back({numbers.begin, numbers.end - 1});
  }
  fmt::print("{}\n", json_text(summary));
}

std::string_view part_of(const ArchiveReport& report) {
  if (report.is_under_way || !report.absent.empty() || !report.absent_dumps.empty()) {
    return "a part of ";
  }
  return report.losses.empty() ? "" : "all that is left of ";
}

void print_text(const ArchiveReport& report) {
  fmt::print("Both folders hold {}run {}: {}, {:.1f} MB in {} each.\n", part_of(report), report.run,
             counted(report.records, "record"), megabytes(report.bytes), counted(report.files, "file"));
  if (!report.losses.empty()) {
    fmt::print("Lost: {}{}.\n", report.losses.in_words(),
               report.was_freed ? ", unless a supplement with that has been moved away" : "");
  }
  if (!report.absent.empty()) {
    fmt::print("Neither has volume {}, which was archived.\n", list_ranges(report.absent));
  }
  if (!report.absent_dumps.empty()) {
    fmt::print("Neither has the dump with the trigger {}, which was archived.\n",
               list_ranges(report.absent_dumps));
  }
  if (report.is_under_way) {
    fmt::print("The rest is left to the archivers.\n");
  } else if (!report.has_samples) {
    fmt::print("The run was released before, so its samples are only in its exports.\n");
  } else {
    fmt::print("The storage nodes {} its samples.\n", report.was_freed ? "had already freed" : "now free");
  }
  if (report.log_waits_for) {
    fmt::print("They keep its log until run {} is archived too, or another has started.\n",
               *report.log_waits_for);
  }
}

/// A sync of gigabytes may take minutes.
constexpr Duration patience = 10min;

struct ToldProgress {
  std::string doing;
  uint64_t records = 0;
  uint64_t bytes = 0;
};

Result<Bytes> archive_in_worker(const Config& config, ArchiveOptions options, const WorkApart::Tell& tell) {
  PLUCK_TRY(check_is_no_file("first", options.folders[0]));
  PLUCK_TRY(check_is_no_file("second", options.folders[1]));
  std::signal(SIGXFSZ, SIG_IGN);  // So that `ulimit -f` gives a message.
  // The file's word on its own two folders holds here too.
  const auto is_same = [](const std::filesystem::path& one, const std::filesystem::path& other) {
    std::error_code ignored;
    return std::filesystem::equivalent(one, other, ignored);
  };
  options.same_filesystem |= config.archive.same_filesystem &&
                             std::ranges::is_permutation(options.folders, config.archive.dirs, is_same);
  options.on_progress = [&](const ArchiveProgress& now) {
    tell(encode(ToldProgress{std::string(now.doing), now.records, now.bytes}, newest_version));
  };
  options.on_note = [](const std::string& note) { fmt::print(stderr, "{}\n", note); };
  return archive_run(config, options).map([](const ArchiveReport& report) {
    return encode(report, newest_version);
  });
}

Result<> archive_command(const Config& config, const ArchiveOptions& options, bool json) {
  ProgressReport progress;
  WorkApart apart{std::bind_front(archive_in_worker, std::cref(config), options), patience};
  apart.on_news = [&](const Bytes& news) {
    const ToldProgress now = decode<ToldProgress>(news.view()).value();
    progress.show(now.doing, now.records, now.bytes);
  };
  apart.on_output = [&](std::string_view text) {
    progress.clear();
    fmt::print(stderr, "{}", text);
  };
  const Result<Bytes> report = apart.run();
  progress.clear();
  return report.map([&](const Bytes& bytes) {
    (json ? print_json : print_text)(decode<ArchiveReport>(bytes.view()).value());
  });
}

void describe(CommandLine& line) {
  auto options = std::make_shared<ArchiveOptions>();
  auto json = std::make_shared<bool>();
  CLI::App& command =
      line.add("archive", "Write a stopped run to two folders, read both back, then free its disk space",
               [=](const Config& config) { return archive_command(config, *options, *json); });
  add_unvisited_folder(command, "first", options->folders[0], "A folder that exists");
  add_unvisited_folder(command, "second", options->folders[1], "Another, on another disk");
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

  line.add_without_config(archive_worker_command, "Do one task for an archiver", work_for_archiver).group("");
  line.add_without_config(scrub_worker_command, "Read volumes again for an archiver", serve_scrubber)
      .group("");
  line.add_without_config(reading_worker_command, "Read folders for a reader", serve_reader).group("");
}

const Registration registration(describe);

}  // namespace
}  // namespace pluck

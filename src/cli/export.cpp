// pluck export and pluck release
#include "export/export.h"

#include <unistd.h>

#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/read_options.h"
#include "core/wording.h"
#include "export/release.h"
#include "output/losses_json.h"

namespace pluck {
namespace {

constexpr double min_file_bytes = 1e6;
constexpr double max_file_bytes = 1e15;
constexpr unsigned max_workers = 256;

/// Rewrites one line of a terminal. Elsewhere it prints a line now and then.
class ProgressReport {
 public:
  explicit ProgressReport(std::string_view verb) : verb_(verb) {}

  void operator()(Progress progress) {
    const Instant now = std::chrono::steady_clock::now();
    if (now - shown_at_ < (is_terminal_ ? 200ms : 5s)) {
      return;
    }
    shown_at_ = now;
    const std::string text =
        fmt::format("{}: {} records, {:.0f} MB of samples, {:.0f} s", verb_, progress.records,
                    megabytes(progress.sample_bytes), seconds(now - began_));
    if (is_terminal_) {
      line_.show(text);
    } else {
      fmt::print(stderr, "{}\n", text);
    }
  }

  void clear() { line_.clear(); }

 private:
  std::string_view verb_;
  bool is_terminal_ = isatty(STDERR_FILENO) == 1;
  Instant began_ = std::chrono::steady_clock::now();
  Instant shown_at_ = began_;
  ProgressLine line_;
};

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
  if (!manifest.finished) {
    fmt::print("The run is still open. Repeat the command to add later records, or give --follow.\n");
  }
}

Result<> export_command(const Config& config, const ReadOptions& reading, ExportOptions options) {
  const Result<RecordQuery> selection = reading.query();
  PLUCK_TRY(selection);
  ProgressReport progress("Exporting");
  options.run = reading.run;
  options.selection = *selection;
  options.on_progress = std::ref(progress);
  const Result<Manifest> manifest = export_run(config, options);
  progress.clear();
  PLUCK_TRY(manifest);
  print_summary(*manifest, options.folder, reading.json);
  if (const Result<> whole = manifest->losses.check(manifest->run); !whole) {
    return loss(
        "{}\nThis export has those gaps. If the data comes back, repeat the command or export to a new "
        "folder.",
        whole.error().message);
  }
  return {};
}

Result<> release_command(const Config& config, const RunOptions& run, ReleaseOptions options) {
  ProgressReport progress("Comparing");
  options.run = run.run;
  options.on_progress = std::ref(progress);
  const Result<ReleaseReport> report = release_run(config, options);
  progress.clear();
  PLUCK_TRY(report);
  if (run.json) {
    const nlohmann::ordered_json summary{{"run", run.run.value},
                                         {"released", report->was_released || !options.dry_run},
                                         {"records_checked", report->checked.records}};
    fmt::print("{}\n", summary.dump());
  } else if (report->was_released) {
    fmt::print("Run {} was released before. The copies were not checked.\n", run.run);
  } else {
    fmt::print("Both copies hold all {}of run {}, {}. {}\n", options.accept_losses ? "that is left " : "",
               run.run, counted(report->checked.records, "record"),
               options.dry_run ? "It can be released." : "It is released.");
  }
  return {};
}

void add_folder(CLI::App& command, const std::string& name, std::filesystem::path& folder,
                const std::string& purpose) {
  const auto take = [name, &folder](const std::string& text) {
    if (std::error_code ignored;
        text.empty() || (std::filesystem::exists(text, ignored) && !std::filesystem::is_directory(text))) {
      throw CLI::ValidationError(name, fmt::format("{:?} is not a folder", text));
    }
    folder = text;
  };
  command.add_option_function<std::string>(name, take, purpose)->required()->type_name("DIR");
}

/// CLI11 knows the units, but takes only whole numbers of them.
std::optional<double> bytes_in(const std::string& size) {
  double count = 0;
  const auto [unit, error] = std::from_chars(size.data(), size.data() + size.size(), count);
  try {
    std::string one = fmt::format("1{}", unit);
    CLI::AsSizeValue(true)(one);
    return error == std::errc() ? std::optional(count * std::stod(one)) : std::nullopt;
  } catch (const CLI::ValidationError&) {
    return std::nullopt;
  }
}

uint64_t parse_file_size(const std::string& text) {
  if (const std::optional<double> bytes = bytes_in(text);
      bytes && *bytes >= min_file_bytes && *bytes <= max_file_bytes) {
    return std::llround(*bytes);
  }
  throw CLI::ValidationError(
      "--file-size", fmt::format("{:?} is not a size from 1MB to 1PB, such as 1.5GB or 512MiB", text));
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
      line.add("export", "Write a run as HDF5 files, or resume doing so",
               [=](const Config& config) { return export_command(config, *reading, *options); });
  add_folder(command, "folder", options->folder, "Where to write");
  reading->add_to(command);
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
          [=](const std::string& text) { options->limits = {parse_file_size(text), UINT64_MAX}; },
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

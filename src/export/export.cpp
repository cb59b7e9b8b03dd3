#include "export/export.h"

#include "client/run_watch.h"
#include "export/export_folder.h"
#include "export/file_tasks.h"
#include "export/workers.h"
#include "output/livetime_json.h"

namespace pluck {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration follow_every = 250ms;
/// The manifest grows with the export, so rewriting it may take only one part in this many of the time.
constexpr int commit_share = 10;
/// So that the network and the workers are seen to now and then.
constexpr size_t records_at_once = 4096;

RecordQuery from_trigger(uint64_t first, const RecordQuery& selection) {
  RecordQuery query = selection.from(first);
  query.unsaved = RecordQuery::Unsaved::stop;
  query.with_packs = false;
  return query;
}

/// Reads the log, cuts the records into files, and has a worker write each.
class Exporter {
 public:
  Exporter(const Config& config, const ExportOptions& options, Client& client, RunWatch& watch,
           ExportFolder& folder)
      : config_(config),
        options_(options),
        client_(client),
        watch_(watch),
        folder_(folder),
        livetime_(livetime_json(watch.livetime())),
        cutter_(watch.run().settings.detector, options.limits, folder.manifest().files.size()),
        workers_(options.workers) {}

  Result<> run() {
    PLUCK_TRY(check_history());
    folder_.note(watch_.run().position());
    if (const Result<> written = write_all(); !written) {
      // Unfinished drafts go first, so that a full disk has room to list the finished ones.
      workers_.kill_all();
      folder_.remove_strays();
      std::ignore = folder_.commit(livetime_, false);
      return failure("{}\nThe same command resumes the export.", written.error().message);
    }
    return folder_.commit(livetime_, watch_.has_stopped());
  }

 private:
  /// Files that were read under a head which this log may not have gone through are compared with the run.
  Result<> check_history() {
    const Manifest& manifest = folder_.manifest();
    if (manifest.read_at && watch_.run().lineage.includes(*manifest.read_at)) {
      return {};
    }
    const auto compare_all = [&]() -> Result<> {
      for (const ExportFile& file : manifest.files) {
        const FileTask task{config_, watch_.run(), options_.selection, file, folder_.path_of(file)};
        const auto compare = [&](SharedProgress& /*progress*/) -> Result<std::string> {
          SharedProgress unreported;
          PLUCK_TRY(check_intact(task) ? compare_with_storage(task, unreported) : Result<>());
          return "";
        };
        PLUCK_TRY(work_until([&] { return workers_.has_room(); }));
        PLUCK_TRY(client_.without_threads(
            [&] { return workers_.start(task.path, compare, [](const std::string&) {}); }));
      }
      return work_until([&] { return workers_.idle(); });
    };
    if (const Result<> compared = compare_all(); !compared) {
      return failure(
          "the export in {} cannot be resumed: {}\nIf the storage folders have been restored since, choose "
          "another folder.",
          options_.folder.native(), compared.error().message);
    }
    return {};
  }

  Result<> write_all() {
    for (const ExportFile& file : std::vector(folder_.manifest().files)) {
      PLUCK_TRY(start(file));
    }
    RecordScan scan(client_.blobs(), watch_.run(),
                    from_trigger(folder_.manifest().next_trigger(), options_.selection));
    PLUCK_TRY(take_records(scan));
    while (options_.follow && !watch_.has_stopped()) {
      PLUCK_TRY(follow(scan));
    }
    // A run with no selected record still gets a file, for its configuration and live time.
    if (cutter_.open_file().records > 0 || (cutter_.open_file().index == 0 && watch_.has_stopped())) {
      PLUCK_TRY(start(cutter_.cut()));
    }
    return work_until([&] { return workers_.idle(); });
  }

  Result<> take_records(RecordScan& scan) {
    while (!scan.finished()) {
      std::optional<ExportFile> full;
      PLUCK_TRY(work_until([&] { return (full = fill_file(scan)) || scan.finished(); }));
      // Before the file that follows them is listed, since a resumed export does not look there again.
      folder_.note(scan.take_losses());
      if (full) {
        PLUCK_TRY(start(*full));
      }
    }
    folder_.note(scan.take_losses());
    folder_.note(watch_.losses());
    return scan.status();
  }

  std::optional<ExportFile> fill_file(RecordScan& scan) {
    for (size_t taken = 0; taken < records_at_once; ++taken) {
      const std::optional<Record> record = scan.next();
      if (!record) {
        return std::nullopt;
      }
      std::optional<ExportFile> full = cutter_.add(*record);
      if (cutter_.open_file().records == 1) {
        cut_at_ = Clock::now() + options_.follow_delay;
      }
      if (full) {
        return full;
      }
    }
    client_.work_again();
    return std::nullopt;
  }

  Result<> follow(RecordScan& scan) {
    if (cutter_.open_file().records > 0 && Clock::now() >= cut_at_) {
      PLUCK_TRY(start(cutter_.cut()));
    }
    const Instant look_at = Clock::now() + follow_every;
    PLUCK_TRY(work_until([&] { return Clock::now() >= look_at; }));
    PLUCK_TRY(watch_.refresh());
    folder_.note(watch_.run().position());
    if (watch_.has_stopped()) {
      livetime_ = livetime_json(watch_.livetime());
    }
    scan.continue_to(watch_.run().head);
    return take_records(scan);
  }

  /// A file that has a checksum is listed already, and is written again only if it fails that.
  Result<> start(const ExportFile& file) {
    PLUCK_TRY(work_until([&] { return workers_.has_room(); }));
    if (options_.follow && !watch_.has_stopped()) {
      livetime_ = livetime_json(watch_.livetime());
    }
    const FileTask task{config_, watch_.run(), options_.selection, file, folder_.path_of(file)};
    const auto write = [&](SharedProgress& progress) -> Result<std::string> {
      if (!file.sha256.empty() && check_intact(task)) {
        progress.records += file.records;
        return "";
      }
      return write_draft(task, livetime_, progress).map(&Draft::text);
    };
    const auto add = [this, written = file](const std::string& text) mutable {
      if (!text.empty()) {
        Draft draft = Draft::parse(text);
        written.sha256 = std::move(draft.sha256);
        written.losses = std::move(draft.losses);
        folder_.add(written);
      }
    };
    return client_.without_threads([&] { return workers_.start(task.path, write, add); });
  }

  /// Meanwhile it lists the files that workers finish.
  Result<> work_until(const std::function<bool()>& done) {
    Result<> result;
    client_.work_until([&] {
      result = workers_.poll().and_then([&] { return commit_if_due(); });
      options_.on_progress(workers_.progress());
      return !result || done();
    });
    return result;
  }

  Result<> commit_if_due() {
    const Instant began = Clock::now();
    if (!folder_.has_drafts() || began < commit_at_) {
      return {};
    }
    PLUCK_TRY(folder_.commit(livetime_, false));
    commit_at_ = began + (Clock::now() - began) * commit_share;
    return {};
  }

  const Config& config_;
  const ExportOptions& options_;
  Client& client_;
  RunWatch& watch_;
  ExportFolder& folder_;
  std::string livetime_;
  FileCutter cutter_;
  Workers workers_;
  Instant cut_at_;
  Instant commit_at_;
};

}  // namespace

Result<Manifest> export_run(const Config& config, const ExportOptions& options) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  Result<RunWatch> watch = RunWatch::open(**client, options.run);
  PLUCK_TRY(watch);
  const RunInfo& run = watch->run();
  PLUCK_TRY(check_not_released(run));
  for (const ModuleId module : options.selection.modules) {
    if (module.value >= run.settings.detector.modules) {
      return bad_input("run {} has modules 0 to {}", run.number, run.settings.detector.modules - 1);
    }
  }
  Result<ExportFolder> folder =
      ExportFolder::open(options.folder, run, options.selection, livetime_json(watch->livetime()));
  PLUCK_TRY(folder);
  PLUCK_TRY(Exporter(config, options, **client, *watch, *folder).run());
  return folder->manifest();
}

}  // namespace pluck

#include "export/export.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "client/run_watch.h"
#include "client/trigger_account.h"
#include "core/wording.h"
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
constexpr int most_mending_rounds = 3;

RecordQuery rest_of(const Manifest& manifest, const RecordQuery& selection) {
  RecordQuery query = without(selection, manifest.listed_triggers());
  query.unsaved = RecordQuery::Unsaved::stop;
  query.with_packs = false;
  return query;
}

/// Whether the run's head certainly comes from the one that the export was read under.
bool goes_on_from(const Manifest& manifest, const RunInfo& run) {
  const std::optional<LogPosition>& at = manifest.read_at;
  return at && is_placed(at->place) && at->place <= run.head_place && run.lineage.includes(*at);
}

bool has_final_livetime(const Manifest& manifest) {
  return !nlohmann::ordered_json::parse(manifest.livetime).value("open", true);
}

/// A field that only a later release writes is no difference.
bool contradicts(const std::string& livetime, const std::string& earlier) {
  const auto changes = nlohmann::json::diff(nlohmann::json::parse(earlier), nlohmann::json::parse(livetime));
  return std::ranges::any_of(changes, [](const nlohmann::json& change) {
    return change["op"] != "add" || change["path"].get<std::string>().ends_with("/-");
  });
}

/// The first trigger that a listed file may hold: its own, unless records just before it are listed as lost.
uint64_t earliest_trigger(const Manifest& manifest, const ExportFile& file) {
  const uint64_t gap = manifest.next_trigger(file.first_trigger);
  const bool follows_loss = gap < file.first_trigger &&
                            manifest.losses.records.overlaps(RangeSet<uint64_t>{{{gap, file.first_trigger}}});
  return follows_loss ? gap : file.first_trigger;
}

/// Reads the log, cuts the records into files, and has a worker write each.
class Exporter {
 public:
  Exporter(const Source& source, const ExportOptions& options, Reader& client, RunWatch& watch,
           ExportFolder& folder)
      : source_(source),
        options_(options),
        client_(client),
        watch_(watch),
        folder_(folder),
        is_this_history_(goes_on_from(folder.manifest(), watch.run())),
        is_finished_(is_this_history_ && folder.manifest().finished),
        keeps_livetime_(is_this_history_ && has_final_livetime(folder.manifest()) && !watch.losses().empty()),
        livetime_(keeps_livetime_ ? folder.manifest().livetime : livetime_json(watch.livetime())),
        has_wrong_livetime_(!folder.manifest().losses.pages.empty() && watch.losses().empty() &&
                            has_final_livetime(folder.manifest()) &&
                            (options.layout == ExportLayout::tables ||  // They say that pages lack.
                             contradicts(livetime_, folder.manifest().livetime))),
        cutter_(watch.run().settings.detector, options.limits, folder.manifest().files.size(),
                options.layout),
        workers_(options.workers) {}

  Result<> run() {
    // Earlier releases could call an export finished that was not.
    const Result<RangeSet<uint64_t>> left_out = is_finished_ ? find_left_out() : RangeSet<uint64_t>();
    PLUCK_TRY(left_out);
    is_finished_ = is_finished_ && left_out->empty();
    const bool is_whole = is_finished_ && folder_.manifest().losses.empty();
    if (is_this_history_) {
      take_over();
    } else if (const Result<> shown = show_history(); !shown) {
      workers_.kill_all();
      folder_.discard_drafts();
      return failure(
          "the export in {} cannot be resumed: {}\nIf the storage folders have been restored or salvaged "
          "since, choose another folder.",
          options_.folder.native(), shown.error().message);
    }
    const Result<> written = mend_listed_files()
                                 .and_then([&] { return is_whole ? Result<>() : add_the_rest(); })
                                 .and_then([&] { return mend_what_has_changed(); })
                                 .and_then([&] { return finish_if_through(); });
    if (!written) {
      // Unfinished drafts go first, so that a full disk has room to list the finished ones.
      workers_.kill_all();
      folder_.remove_strays();
      std::ignore = commit(is_finished_);
      return failure("{}\nThe same command resumes the export.", written.error().message);
    }
    return commit(is_finished_);
  }

 private:
  /// Only from here on may the folder change.
  void take_over() {
    is_this_history_ = true;
    folder_.note(watch_.run().position());
    folder_.remove_strays();
  }

  /// For files that were read under a head which this log may not have gone through. Each is compared with
  /// the run, or else has a draft to replace it, before the manifest says that they are of this history.
  Result<> show_history() {
    PLUCK_TRY(check_livetime_is_no_worse());
    const Manifest& manifest = folder_.manifest();
    std::set<uint64_t> uncompared;
    for (const ExportFile& file : manifest.files) {
      const auto compare = [&](const FileTask& task, SharedProgress& /*progress*/) -> Result<std::string> {
        SharedProgress unreported;
        const LostData lost = task.file.losses.empty() ? LostData::told_as_missing : LostData::may_be_back;
        return check_intact(task)
                   ? compare_with_storage(task, unreported, lost).map([] { return std::string(); })
                   : "uncompared";
      };
      PLUCK_TRY(start(file, compare, [&uncompared, index = file.index](const std::string& text) {
        if (!text.empty()) {
          uncompared.insert(index);
        }
      }));
    }
    PLUCK_TRY(work_until([&] { return workers_.idle(); }));
    for (const uint64_t index : uncompared) {
      PLUCK_TRY(start_mending(manifest.files[index]));
    }
    PLUCK_TRY(work_until([&] { return workers_.idle(); }));
    take_over();
    return folder_.has_drafts() ? commit(false) : Result<>();
  }

  /// The manifest's cannot be kept, since it may be another history's, and may be the only right one.
  Result<> check_livetime_is_no_worse() const {
    const Manifest& manifest = folder_.manifest();
    if (!has_final_livetime(manifest) || !contradicts(livetime_, manifest.livetime)) {
      return {};
    }
    const bool knows_less = !(watch_.losses().pages - manifest.losses.pages).empty() ||
                            (watch_.is_cut_short() && !manifest.losses.has_open_end()) ||
                            !is_placed(watch_.run().head_place);
    if (knows_less) {
      return failure("it has the run's final live time, and the log may have lost a part of that");
    }
    // Two histories stop a run at different times. The rest may differ from one release to the next.
    const auto length_in = [](const std::string& text) { return nlohmann::json::parse(text).at("length"); };
    if (length_in(livetime_) != length_in(manifest.livetime)) {
      return failure("it has a final live time that is not this run's");
    }
    return {};
  }

  Result<> mend_all(const std::vector<ExportFile>& files) {
    for (const ExportFile& file : files) {
      PLUCK_TRY(start_mending(file));
    }
    return work_until([&] { return workers_.idle(); });
  }

  /// An export may take days, in which other programs delete, move or overwrite its finished files.
  Result<> mend_what_has_changed() {
    for (int round = 0;; ++round) {
      PLUCK_TRY(folder_.has_drafts() ? commit(is_finished_) : Result<>());
      const std::vector<ExportFile> changed = folder_.take_unchecked();
      if (changed.empty()) {
        return {};
      }
      const std::string first = folder_.path_of(changed.front());
      if (round == most_mending_rounds) {
        return failure("something keeps changing or deleting the export's files, such as {}", first);
      }
      spdlog::warn("checking {} that changed or went meanwhile, such as {}", counted(changed.size(), "file"),
                   first);
      PLUCK_TRY(mend_all(changed));
    }
  }

  /// A wrong live time stays in the manifest until no file has it, so that a resumed export knows.
  Result<> commit(bool finished) {
    return folder_.commit(has_wrong_livetime_ ? folder_.manifest().livetime : livetime_, finished);
  }

  Result<> mend_listed_files() {
    PLUCK_TRY(mend_all(folder_.take_unchecked()));
    has_wrong_livetime_ = false;
    return {};
  }

  /// The selected triggers that are neither in a listed file nor listed as lost.
  Result<RangeSet<uint64_t>> find_left_out() {
    RangeSet<uint64_t> settled = folder_.manifest().listed_triggers();
    settled.add(folder_.manifest().losses.records);
    return account_for_the_rest(client_, watch_, options_.selection, settled).map([](TriggerAccount rest) {
      rest.saved.add(rest.awaited);
      rest.saved.add(rest.unexplained);
      return std::move(rest.saved);
    });
  }

  Result<> finish_if_through() {
    if (is_finished_ || !watch_.has_stopped() || !folder_.manifest().awaited_dumps.empty()) {
      return {};
    }
    const Result<RangeSet<uint64_t>> left_out = find_left_out();
    PLUCK_TRY(left_out);
    is_finished_ = left_out->empty();
    return is_finished_ ? Result<>()
                        : failure("the export lacks {}", Losses{.records = *left_out}.in_words());
  }

  Result<> add_the_rest() {
    PLUCK_TRY(folder_.has_drafts() ? commit(is_finished_) : Result<>());
    is_finished_ = false;
    folder_.review_losses(keeps_livetime_);
    apart_ = folder_.manifest().listed_triggers();
    RecordScan scan(client_.blobs_of(watch_.run()), watch_.run(),
                    rest_of(folder_.manifest(), options_.selection));
    PLUCK_TRY(take_records(scan));
    const auto has_all = [&] { return watch_.has_stopped() && scan.awaited_dumps().empty(); };
    while (options_.follow && !has_all() && watch_.check_can_follow()) {
      PLUCK_TRY(follow(scan));
    }
    // A run with no selected record still gets a file, for its configuration and live time.
    if (cutter_.open_file().records > 0 || (cutter_.open_file().index == 0 && has_all())) {
      PLUCK_TRY(start_writing(cutter_.cut()));
    }
    PLUCK_TRY(work_until([&] { return workers_.idle(); }));
    folder_.await_only(scan.awaited_dumps());
    PLUCK_TRY(note_lost_tail());
    return options_.follow ? watch_.check_can_follow() : Result<>();
  }

  Result<> note_lost_tail() {
    PLUCK_TRY(folder_.has_drafts() && watch_.is_cut_short() ? commit(false) : Result<>());
    return watch_.lost_tail(folder_.manifest().next_trigger(), options_.selection.numbers)
        .map([&](const Losses& tail) { folder_.note(tail); });
  }

  Result<> take_records(RecordScan& scan) {
    while (!scan.finished()) {
      std::optional<ExportFile> full;
      PLUCK_TRY(work_until([&] { return (full = fill_file(scan)) || scan.finished(); }));
      // Before the file that follows them is listed, since a resumed export does not look there again.
      folder_.note(scan.take_losses());
      folder_.await(scan.awaited_dumps());
      if (full) {
        PLUCK_TRY(start_writing(*full));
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
      apart_.add(scan.passed_dumps());
      std::optional<ExportFile> full = cutter_.add(*record, apart_);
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
      PLUCK_TRY(start_writing(cutter_.cut()));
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

  Result<> start_writing(ExportFile file) {
    file.losses.records =
        folder_.manifest().losses.records & RangeSet<uint64_t>{{{file.first_trigger, file.last_trigger + 1}}};
    const auto write = [&](const FileTask& task, SharedProgress& progress) {
      return write_draft(task, livetime_, progress).map(&FileDraft::text);
    };
    return start(file, write, add_draft_of(file));
  }

  Result<> start_mending(const ExportFile& file) {
    const Mending mending{earliest_trigger(folder_.manifest(), file), !is_this_history_, has_wrong_livetime_};
    const auto write = [&](const FileTask& task, SharedProgress& progress) {
      return mend(task, mending, livetime_, progress).map([](const std::optional<FileDraft>& draft) {
        return draft ? draft->text() : "";
      });
    };
    return start(file, write, add_draft_of(file));
  }

  Workers::Done add_draft_of(const ExportFile& file) {
    return [this, written = file](const std::string& text) mutable {
      if (!text.empty()) {
        FileDraft draft = FileDraft::parse(text);
        written.sha256 = std::move(draft.sha256);
        written.losses = std::move(draft.losses);
        written.first_trigger = draft.first_trigger;
        written.records = draft.records;
        folder_.add(written, !is_this_history_);
      }
    };
  }

  Result<> start(const ExportFile& file,
                 const std::function<Result<std::string>(const FileTask&, SharedProgress&)>& work,
                 const Workers::Done& done) {
    PLUCK_TRY(work_until([&] { return workers_.has_room(); }));
    if (options_.follow && !watch_.has_stopped() && !keeps_livetime_) {
      livetime_ = livetime_json(watch_.livetime());
    }
    const FileTask task{
        source_, watch_.run(), options_.selection, file, folder_.path_of(file), options_.layout, {}, &watch_};
    return client_.without_threads([&] {
      return workers_.start(task.path, [&](SharedProgress& progress) { return work(task, progress); }, done);
    });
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
    if (!is_this_history_ || !folder_.has_drafts() || began < commit_at_) {
      return {};
    }
    PLUCK_TRY(commit(is_finished_));
    commit_at_ = began + (Clock::now() - began) * commit_share;
    return {};
  }

  const Source& source_;
  const ExportOptions& options_;
  Reader& client_;
  RunWatch& watch_;
  ExportFolder& folder_;
  bool is_this_history_;  ///< Whether the listed files are known to be of the cluster's.
  bool is_finished_;      ///< The export was, and nothing that it says has been taken back.
  bool keeps_livetime_;   ///< The manifest's is final, and the log has lost pages that it may have needed.
  std::string livetime_;
  bool has_wrong_livetime_;   ///< Listed files were made while log pages were lost, which are back.
  RangeSet<uint64_t> apart_;  ///< The numbers that no new file may span.
  FileCutter cutter_;
  Workers workers_;
  Instant cut_at_;
  Instant commit_at_;
};

}  // namespace

Result<Exported> export_run(const Source& source, const ExportOptions& given) {
  ExportOptions options = given;
  const Result<std::unique_ptr<Reader>> client = source.open();
  PLUCK_TRY(client);
  Result<RunWatch> watch = RunWatch::open(**client, options.run);
  PLUCK_TRY(watch);
  const RunInfo& run = watch->run();
  options.selection = given.selection.with_clock_offset(run.clock_offset);
  PLUCK_TRY(check_not_released(run));
  PLUCK_TRY(options.selection.check_fits(run));
  for (const ModuleId module : options.selection.modules) {
    if (module.value >= run.settings.detector.modules) {
      return bad_input("run {} has modules 0 to {}", run.number, run.settings.detector.modules - 1);
    }
  }
  Result<ExportFolder> folder = ExportFolder::open(options.folder, run, options.selection, options.layout,
                                                   livetime_json(watch->livetime()));
  PLUCK_TRY(folder);
  if (run.archive && !folder->manifest().losses.empty()) {
    run.archive->volumes->check_whole_blobs();  // Or a damaged pack would seem to be back.
  }
  PLUCK_TRY(Exporter(source, options, **client, *watch, *folder).run());
  if (!folder->manifest().losses.empty()) {
    // A worker may have missed a volume that was archived after this process last saw the log.
    std::ignore = (*client)->head_for(run);
  }
  return Exported{folder->manifest(), check_whole(run, folder->manifest().losses)};
}

}  // namespace pluck

#include "export/release.h"

#include "client/run_watch.h"
#include "export/file_tasks.h"
#include "export/files.h"
#include "export/last_look.h"
#include "export/separate_copies.h"
#include "export/workers.h"
#include "log/damaged_volumes.h"
#include "log/volumes.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

struct Copy : CopyOnDisk {
  Manifest manifest;
};

Result<FileStates> states_of(const fs::path& folder, const Manifest& manifest) {
  FileStates states{{folder / manifest_name(manifest.run), {}}};
  for (const ExportFile& file : manifest.files) {
    states.try_emplace(folder / file_name(manifest.run, file.index));
  }
  for (auto& [path, state] : states) {
    const Result<FileState> found = state_of_file(path);
    PLUCK_TRY(found);
    state = *found;
  }
  return states;
}

/// Each file's own records are counted when it is compared.
Result<> check_covers_run(Client& client, const RunInfo& run, const Copy& copy) {
  RecordQuery rest{
      .numbers = {{{1, max_trigger_number + 1}}}, .unsaved = RecordQuery::Unsaved::include, .as_saved = true};
  for (const ExportFile& file : copy.manifest.files) {
    if (file.records > 0) {
      rest.numbers.remove({file.first_trigger, file.last_trigger + 1});
    }
  }
  const auto lacks = [&](uint64_t number) -> Result<> {
    return failure("{} lacks record {}", copy.folder.native(), number);
  };
  const RangeSet<uint64_t>& listed = copy.manifest.losses.records;
  Losses found;
  PLUCK_TRY(client.read_records(
      run, rest,
      [&](const Record& record) {
        return record.lost && listed.contains(record.number()) ? Result<>() : lacks(record.number());
      },
      &found));
  return {};
}

Result<> check_accepted(const Losses& losses, const ReleaseOptions& options) {
  if (losses.empty() || options.accept_losses) {
    return {};
  }
  return failure(
      "no storage node had a copy of {}. If a disk with one has come back since the export, repeat that or "
      "export to new "
      "folders; if none will, give --accept-losses",
      losses.in_words());
}

/// A file that was written before a loss has more than the cluster. It must still have all that the cluster
/// has.
Result<> compare_what_is_left(const FileTask& task, const ReleaseOptions& options, SharedProgress& progress) {
  if (options.accept_losses) {
    return compare_with_storage(task, progress, LostData::left_open);
  }
  return compare_with_storage(task, progress).or_else([&](const Error& difference) -> Result<> {
    SharedProgress unreported;
    PLUCK_TRY(compare_with_storage(task, unreported, LostData::left_open));
    PLUCK_TRY(check_accepted(losses_since_export(task).value_or(Losses{}), options));
    return tl::unexpected(difference);
  });
}

Result<Copy> open_copy(Client& client, const RunInfo& run, const fs::path& folder) {
  Result<Manifest> manifest = load_manifest(folder, run.number);
  PLUCK_TRY(manifest);
  if (!manifest->is_of(run)) {
    return failure("{} holds run {} of another cluster or history", folder.native(), run.number);
  }
  if (manifest->selection != selection_json({})) {
    return failure("{} holds only a selection from the run, {}", folder.native(), manifest->selection);
  }
  if (!manifest->finished) {
    return failure("the export in {} is not finished; `pluck export` resumes it", folder.native());
  }
  Result<FileStates> files = states_of(folder, *manifest);
  PLUCK_TRY(files);
  Copy copy{{folder, std::move(*files)}, std::move(*manifest)};
  PLUCK_TRY(check_covers_run(client, run, copy));
  return copy;
}

/// A file with the same bytes and the same place in its manifest needs no comparison of its own.
bool has_twin(const ExportFile& file, const Copy& other) {
  return file.index < other.manifest.files.size() && other.manifest.files[file.index] == file;
}

/// The progress is that of the first copy.
Result<Progress> compare_files(const Config& config, const ReleaseOptions& options, Client& client,
                               const RunWatch& watch, std::span<const Copy> copies) {
  const RunInfo& run = watch.run();
  const Result<Losses> tail = watch.lost_tail(1);
  PLUCK_TRY(tail);
  Workers workers(options.workers);
  const auto work_until = [&](bool (Workers::*done)() const) {
    Result<> result;
    client.work_until([&] {
      result = workers.poll();
      options.on_progress(workers.progress());
      return !result || (workers.*done)();
    });
    return result;
  };
  const RecordQuery everything;
  for (const Copy& copy : copies) {
    const bool is_first = &copy == &copies.front();
    for (const ExportFile& file : copy.manifest.files) {
      const FileTask task{config,
                          run,
                          everything,
                          file,
                          copy.folder / file_name(run.number, file.index),
                          copy.manifest.layout,
                          *tail};
      const auto compare = [&](SharedProgress& progress) -> Result<std::string> {
        PLUCK_TRY(check_intact(task));
        if (SharedProgress unreported; is_first || !has_twin(file, copies.front())) {
          PLUCK_TRY(compare_what_is_left(task, options, is_first ? progress : unreported));
        }
        drop_from_cache(task.path);
        return "";
      };
      PLUCK_TRY(work_until(&Workers::has_room));
      PLUCK_TRY(client.without_threads(
          [&] { return workers.start(task.path, compare, [](const std::string&) {}); }));
    }
  }
  return work_until(&Workers::idle).map([&] { return workers.progress(); });
}

Result<> check_still_lost(const Config& config, ReleaseOptions options, Client& client, const RunWatch& watch,
                          std::vector<Copy> copies) {
  for (Copy& copy : copies) {
    PLUCK_TRY(check_covers_run(client, watch.run(), copy));
    std::erase_if(copy.manifest.files, [](const ExportFile& file) { return file.losses.empty(); });
  }
  options.on_progress = [](const Progress& /*progress*/) {};
  return compare_files(config, options, client, watch, copies).map([](const Progress& /*progress*/) {});
}

/// Gives no signs if the copies lack nothing.
Result<ClusterSigns> check_nothing_is_back(const Config& config, const ReleaseOptions& options,
                                           Client& client, const RunWatch& watch,
                                           const std::vector<Copy>& copies) {
  const auto is_whole = [&](const Copy& copy) {
    const Result<Losses> tail = watch.lost_tail(copy.manifest.next_trigger());
    return tail && tail->empty() && copy.manifest.losses.empty() &&
           std::ranges::all_of(copy.manifest.files, &Losses::empty, &ExportFile::losses);
  };
  if (!options.accept_losses || std::ranges::all_of(copies, is_whole)) {
    return ClusterSigns{};
  }
  return take_last_look(config, client,
                        [&] { return check_still_lost(config, options, client, watch, copies); });
}

Result<> give_up_what_is_back(const Config& config, Client& client, const RunInfo& run) {
  const Result<ClusterSigns> signs = take_last_look(config, client, [] { return Result<>(); });
  PLUCK_TRY(signs);
  PLUCK_TRY(
      client.command(ReleaseRun{.run = run.number, .verified_at = run.position(), .last_look = *signs}));
  return {};
}

RangeSet<uint64_t> damaged_in(const Manifest& manifest) {
  RangeSet<uint64_t> damaged;
  for (const ExportFile& file : manifest.files) {
    damaged.add(file.losses.damaged);
  }
  return damaged;
}

struct Checked {
  Progress progress;
  ClusterSigns last_look;
  RangeSet<uint64_t> damaged;  ///< In both copies.
};

Result<Checked> check_copies(const Config& config, const ReleaseOptions& options, Client& client,
                             const RunWatch& watch) {
  const RunInfo& run = watch.run();
  if (run.open) {
    return failure("it is still open; `pluck run stop` or `pluck run roll` ends it");
  }
  if (!run.open_dumps.empty()) {
    return failure("{}", not_saved_yet(run.open_dumps));
  }
  if (!options.dry_run && !is_placed(run.head_place)) {
    return failure(
        "the end of the log is unknown; bring the disks back or run `pluck salvage`, and repeat this");
  }
  std::vector<Copy> copies;
  for (const fs::path& folder : options.copies) {
    Result<Copy> copy = open_copy(client, run, folder);
    PLUCK_TRY(copy);
    PLUCK_TRY(check_accepted(copy->manifest.losses, options));
    // An export from an earlier version does not name this loss.
    PLUCK_TRY(watch.lost_tail(copy->manifest.next_trigger()).and_then([&](const Losses& tail) {
      return check_accepted(tail, options);
    }));
    // Each other file is synced just before it is read.
    PLUCK_TRY(make_lasting(config, *copy));
    PLUCK_TRY(sync_path(folder / manifest_name(run.number)));
    copies.push_back(std::move(*copy));
  }
  PLUCK_TRY(check_separate(copies[0], copies[1], options.same_filesystem));
  const Result<Progress> checked = compare_files(config, options, client, watch, copies);
  PLUCK_TRY(checked);
  const Result<ClusterSigns> last_look = check_nothing_is_back(config, options, client, watch, copies);
  PLUCK_TRY(last_look);
  for (const Copy& copy : copies) {
    PLUCK_TRY(check_unchanged(copy));
  }
  return Checked{*checked, *last_look, damaged_in(copies[0].manifest) & damaged_in(copies[1].manifest)};
}

}  // namespace

Result<ReleaseReport> release_run(const Config& config, const ReleaseOptions& options) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  if (options.accept_losses) {
    const Result<Head> now = (*client)->head();
    PLUCK_TRY(now);
    if (now->state.skipped.contains(options.run)) {
      const RunInfo run{.number = options.run, .lineage = now->state.lineage, .head_place = now->place};
      PLUCK_TRY(options.dry_run ? Result<>() : give_up_what_is_back(config, **client, run));
      return ReleaseReport{.was_skipped = true};
    }
  }
  const Result<RunWatch> watch = RunWatch::open(**client, options.run);
  PLUCK_TRY(watch);
  const Result<Head> head = (*client)->head();
  PLUCK_TRY(head);
  if (head->state.released.contains(options.run)) {
    if (options.accept_losses && !options.dry_run && is_released(head->state, options.run) &&
        has_accepted_loss(head->state, options.run)) {
      PLUCK_TRY(give_up_what_is_back(config, **client, watch->run()));
    }
    return ReleaseReport{.was_released = true};
  }
  const Result<Checked> checked = check_copies(config, options, **client, *watch);
  if (!checked) {
    return failure("run {} is not released: {}", options.run, checked.error().message);
  }
  if (!options.dry_run) {
    PLUCK_TRY((*client)->command(ReleaseRun{.run = options.run,
                                            .verified_at = watch->run().position(),
                                            .last_look = checked->last_look,
                                            .has_samples = is_wholly_archived(head->state, options.run),
                                            .damaged = as_damaged(options.run, checked->damaged)}));
  }
  return ReleaseReport{.checked = checked->progress};
}

}  // namespace pluck

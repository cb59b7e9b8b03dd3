#include "export/release.h"

#include <sys/sysmacros.h>

#include <map>
#include <set>

#include "client/run_watch.h"
#include "core/mounts.h"
#include "export/file_tasks.h"
#include "export/files.h"
#include "export/workers.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr int most_looks = 3;

using FileStates = std::map<fs::path, FileState>;

struct Copy {
  fs::path folder;
  Manifest manifest;
  FileStates files;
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
  RecordQuery rest{.numbers = {{{1, max_trigger_number + 1}}}, .unsaved = RecordQuery::Unsaved::include};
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
  Copy copy{folder, std::move(*manifest), std::move(*files)};
  PLUCK_TRY(check_covers_run(client, run, copy));
  return copy;
}

/// Where its files really are, since any may be a symbolic link.
std::set<fs::path> folders_of(const Copy& copy) {
  std::set<fs::path> folders;
  for (const auto& [path, state] : copy.files) {
    folders.insert(fs::canonical(path).parent_path());
  }
  return folders;
}

/// Whether the test holds for one of each copy's folders.
bool holds_for_any_folders(const Copy& first, const Copy& second,
                           bool (*test)(const fs::path&, const fs::path&)) {
  const std::set<fs::path> others = folders_of(second);
  return std::ranges::any_of(folders_of(first), [&](const fs::path& folder) {
    return std::ranges::any_of(others, [&](const fs::path& other) { return test(folder, other); });
  });
}

/// Puts the manifest and every name on the disk. Each other file is synced just before it is read.
Result<> make_lasting(const Config& config, const Copy& copy) {
  std::set<fs::path> folders = folders_of(copy);
  folders.insert(fs::canonical(copy.folder));
  const bool has_disks = !std::ranges::all_of(config.nodes_of(Role::storage), is_in_memory, &Node::dir);
  const MountTable mounts;
  for (const fs::path& folder : folders) {
    if (has_disks && std::ranges::any_of(mounts.with_images(folder), is_in_memory)) {
      return failure("{} is in memory, and a reboot would empty it; copy it to a disk", folder.native());
    }
    PLUCK_TRY(sync_folder_and_parents(folder));
  }
  return sync_path(copy.folder / manifest_name(copy.manifest.run));
}

Result<> check_separate(const Copy& first, const Copy& second) {
  if (are_one_folder(first.folder, second.folder)) {
    return failure("{} and {} are the same folder, so there is only one copy", first.folder.native(),
                   second.folder.native());
  }
  std::map<std::pair<uint32_t, Duration>, fs::path> by_stamp;
  for (const auto& [path, state] : first.files) {
    by_stamp.emplace(state.stamp(), path);
  }
  for (const auto& [path, state] : second.files) {
    const auto twin = by_stamp.find(state.stamp());
    if (twin == by_stamp.end() || state.was_born_apart_from(first.files.at(twin->second))) {
      continue;
    }
    if (first.files.at(twin->second).identity == state.identity) {
      return failure("{} and {} are links to the same file, so there is only one copy", twin->second.native(),
                     path.native());
    }
    return failure(
        "{} and {} have the same inode number and times, as the same file has through two mounts or in a "
        "snapshot; if they are on two disks, `touch` the files of one copy",
        twin->second.native(), path.native());
  }
  for (const auto& [path, state] : first.files) {
    if (const fs::path other = second.folder / path.filename(); is_overlay_of_same_bytes(path, other)) {
      return failure(
          "{} and {} have the same blocks, one of them through an overlay, so there is only one copy; "
          "if they are on two disks, copy that file anew",
          path.native(), other.native());
    }
  }
  if (holds_for_any_folders(first, second, are_one_folder)) {
    return failure("links in {} and {} lead into the same folder, so there may be only one copy",
                   first.folder.native(), second.folder.native());
  }
  return {};
}

std::set<std::string> disks_of(const Copy& copy, const MountTable& mounts) {
  std::set<std::string> disks;
  for (const fs::path& folder : folders_of(copy)) {
    for (const fs::path& path : mounts.with_images(folder)) {
      disks.merge(mounts.disks_under(path));
    }
  }
  return disks;
}

/// These also tell of a filesystem that the list of mounts leaves out, as it does in a chroot.
std::set<std::string> devices_of(const Copy& copy) {
  std::set<std::string> devices;
  for (const auto& [path, state] : copy.files) {
    devices.insert(fmt::format("device {}:{}", major(state.identity.first), minor(state.identity.first)));
  }
  return devices;
}

std::optional<std::string> shared_disk(const Copy& first, const Copy& second) {
  if (is_overlay_on_other(first.folder, second.folder)) {
    return "beneath an overlay, to judge by its size";
  }
  const MountTable mounts;
  const std::optional<std::string> disk = common_disk(disks_of(first, mounts), disks_of(second, mounts));
  return disk ? disk : common_disk(devices_of(first), devices_of(second));
}

Result<> check_disks_differ(const Copy& first, const Copy& second) {
  if (holds_for_any_folders(first, second, may_be_one_folder)) {
    return failure(
        "{} and {} may be two mounts of one folder, which only a new file could show; make one of them "
        "writable, or give --same-filesystem if they are safe there",
        first.folder.native(), second.folder.native());
  }
  if (const std::optional<std::string> disk = shared_disk(first, second)) {
    return failure(
        "{} and {} are on the same filesystem or disk ({}), so one fault could take both; copy one to "
        "another "
        "disk, or give --same-filesystem if they are safe there",
        first.folder.native(), second.folder.native(), *disk);
  }
  return {};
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
      const FileTask task{config, run, everything, file, copy.folder / file_name(run.number, file.index),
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

/// Nothing if a node in service is absent: it could come, hand data over and go without changing any.
Result<std::optional<ClusterSigns>> signs_of_returns(const Config& config, Client& client) {
  return client.status().map([&](const ClusterStatus& status) -> std::optional<ClusterSigns> {
    ClusterSigns signs;
    for (const Node& node : config.nodes_of(Role::storage)) {
      const auto metric = [&](std::string_view name) {
        return find_metric(status.reports.at(node.id.value).value(), name).value_or(0);
      };
      if (!is_absent(status, node)) {
        signs.emplace_back(
            ReturnSigns{metric("start_time_seconds"), static_cast<uint64_t>(metric("found_blobs_total"))});
      } else if (status.is_retired(node.id)) {
        signs.emplace_back();
      } else {
        return std::nullopt;
      }
    }
    return signs;
  });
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

/// The check of a large run takes long, and what the copies lack may have come back meanwhile. It may also do
/// so during a second look, so only a look counts during which no storage node has regained anything.
/// Gives the signs of that look, for the leader to go on from. None if the copies lack nothing.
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
  auto before = signs_of_returns(config, client);
  PLUCK_TRY(before);
  for (int look = 0; look < most_looks; ++look) {
    PLUCK_TRY(check_still_lost(config, options, client, watch, copies));
    auto after = signs_of_returns(config, client);
    PLUCK_TRY(after);
    if (after->has_value() && *after == *before) {
      return after->value();
    }
    before = std::move(after);
  }
  return failure(
      "storage nodes are away, or keep coming, going or finding data; repeat this once all are steady or "
      "retired");
}

struct Checked {
  Progress progress;
  ClusterSigns last_look;
};

Result<Checked> check_copies(const Config& config, const ReleaseOptions& options, Client& client,
                             const RunWatch& watch) {
  const RunInfo& run = watch.run();
  if (run.open) {
    return failure("it is still open; `pluck run stop` or `pluck run roll` ends it");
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
    PLUCK_TRY(make_lasting(config, *copy));
    copies.push_back(std::move(*copy));
  }
  PLUCK_TRY(check_separate(copies[0], copies[1]));
  if (!options.same_filesystem) {
    PLUCK_TRY(check_disks_differ(copies[0], copies[1]));
  }
  const Result<Progress> checked = compare_files(config, options, client, watch, copies);
  PLUCK_TRY(checked);
  const Result<ClusterSigns> last_look = check_nothing_is_back(config, options, client, watch, copies);
  PLUCK_TRY(last_look);
  for (const Copy& copy : copies) {
    if (states_of(copy.folder, copy.manifest) != copy.files) {
      return failure("the files in {} changed while they were checked", copy.folder.native());
    }
  }
  return Checked{*checked, *last_look};
}

}  // namespace

Result<ReleaseReport> release_run(const Config& config, const ReleaseOptions& options) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<RunWatch> watch = RunWatch::open(**client, options.run);
  PLUCK_TRY(watch);
  if (watch->run().released) {
    return ReleaseReport{.was_released = true};
  }
  const Result<Checked> checked = check_copies(config, options, **client, *watch);
  if (!checked) {
    return failure("run {} is not released: {}", options.run, checked.error().message);
  }
  if (!options.dry_run) {
    PLUCK_TRY((*client)->command(ReleaseRun{options.run, watch->run().position(), {}, checked->last_look}));
  }
  return ReleaseReport{.checked = checked->progress};
}

}  // namespace pluck

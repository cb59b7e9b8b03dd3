#include "archiver/archive_tasks.h"

#include <absl/strings/str_replace.h>

#include "archiver/attempt_folders.h"
#include "archiver/blob_fetch.h"
#include "archiver/shared_pages.h"
#include "archiver/unlisted_dumps.h"
#include "client/run_list.h"
#include "log/archive_places.h"
#include "log/damaged_volumes.h"
#include "log/volumes.h"

namespace pluck {
namespace {

/// It outlasts a takeover, and gives the cause before the task is taken for stalled.
constexpr Duration cluster_patience = 5s;
/// An earlier leader frees unlisted dumps with the first volume, and spares only that one's lost packs.
constexpr FormatVersion version_naming_dumps = 5;

class TaskDoer {
 public:
  TaskDoer(const Config& config, const std::vector<ArchiveFolder>& marks, TaskHelp& help)
      : config_(config),
        marks_(marks),
        help_(help),
        options_{.folders = {config.archive.dirs.at(0), config.archive.dirs.at(1)},
                 .same_filesystem = config.archive.same_filesystem,
                 .on_note = [this](const std::string& note) { result_.mended.push_back(note); },
                 .marks = marks} {}

  template <class Task>
  Result<TaskResult> operator()(const Task& task) {
    PLUCK_TRY(look_at_folders());
    PLUCK_TRY(work(task));
    // A disk that was unmounted meanwhile has left its bare mount point.
    PLUCK_TRY(check_marks(options_.folders, marks_));
    return std::move(result_);
  }

  Result<TaskResult> operator()(const CheckFolders& check) {
    PLUCK_TRY(look_at_folders());
    if (check.may_mark) {
      const Result<Head> head = connect().and_then([this] { return client_->head(); });
      PLUCK_TRY(head);
      // The order may be a deposed leader's, and this host may lack a mount.
      if (are_at(head->state.volumes.folders, config_.archive.dirs)) {
        return check_marks(options_.folders, head->state.volumes.folders).map([this] { return result_; });
      }
      const auto marks = mark_folders(options_.folders, head->state.archives, {}, options_.on_note);
      PLUCK_TRY(marks);
      result_.marks = *marks;
    }
    for (const std::filesystem::path& folder : options_.folders) {
      if (const std::optional<uint64_t> room = room_in(folder)) {
        result_.room = std::min(*room, result_.room.value_or(*room));
      }
    }
    return std::move(result_);
  }

 private:
  Result<> look_at_folders() const {
    PLUCK_TRY(marks_.empty() ? Result<>() : check_marks(options_.folders, marks_));
    PLUCK_TRY(check_folders(config_, options_.folders, options_.same_filesystem));
    for (const std::filesystem::path& folder : options_.folders) {
      if (access(folder.c_str(), W_OK) != 0) {
        return failure("cannot write in {}: {}", folder.native(), std::strerror(errno));
      }
    }
    return {};
  }

  Result<> connect() {
    return Client::connect(config_, cluster_patience).map([this](auto client) {
      client_ = std::move(client);
    });
  }

  Result<> work(const SeeFiles& wanted) const {
    const Folders folders = attempt_folders(options_.folders, wanted.attempt);
    for (size_t copy = 0; copy < folders.size(); ++copy) {
      for (const VolumeFile& file : wanted.files) {
        PLUCK_TRY(see_file(folders.at(wanted.only_in.value_or(copy)), file));
      }
    }
    return {};
  }

  Result<> work(const WriteShare& share) {
    PLUCK_TRY(connect());
    const Result<> written = write(share, VolumeWriter::Naming::by_contents);
    // A host that had the share before may have left damaged files of those names. Replacing them would let
    // it do the same to sound ones, if it woke late.
    return is_lost(written) ? write(share, VolumeWriter::Naming::random) : written;
  }

  Result<> write(const WriteShare& share, VolumeWriter::Naming naming) {
    VolumePair volume(options_.folders, share.attempt.name);
    volume.build_in(attempt_folders(options_.folders, share.attempt));
    VolumeWriter writer(volume.folders(), VolumeFileKind::packs, default_archive_file_bytes, naming);
    const Result<std::vector<BlobRef>> lost =
        fetch_packs(*client_, share.packs, std::bind_front(&VolumeWriter::add, &writer),
                    [this](uint64_t done) { help_.steps = done; });
    PLUCK_TRY(lost);
    PLUCK_TRY(
        writer.finish().map([this](std::vector<VolumeFile> files) { result_.files = std::move(files); }));
    result_.lost = *lost;

    HeldBlobs held;
    PLUCK_TRY(volume.check_share(result_.files, held,
                                 [this](const std::string& fault) { options_.on_note(mended_note(fault)); }));
    const auto is_held = [&](const BlobRef& pack) {
      return held[0].contains(pack.id) && held[1].contains(pack.id);
    };
    PLUCK_CHECK(std::ranges::count_if(share.packs, is_held) + result_.lost.size() == share.packs.size());
    return volume.check_two_copies(config_, options_.same_filesystem);
  }

  Result<> work(const FillVolume& fill) {
    const ArchiveJob& job = fill.job;
    PLUCK_TRY(connect());
    client_->while_waiting([this] { ++help_.steps; });  // A wait for the cluster ends by itself.
    const Result<Head> head = client_->head();
    PLUCK_TRY(head);
    const bool is_verified = job.kind == ArchiveJob::Kind::supplement;
    if (!is_placed(head->place) || head->state.volumes.archived.contains(job.volume.id) != is_verified) {
      return failure("the log no longer calls for it");
    }
    Result<RunInfo> run = client_->find_run(run_of(job.volume.id));
    PLUCK_TRY(run);
    Result<VolumePlan> plan = plan_for(job, *run);
    PLUCK_TRY(plan);
    const OtherHosts hosts{job.attempt, std::bind_front(&TaskDoer::ask, this),
                           has_several_storage_hosts(config_, head->state), is_verified};
    const bool owes_dumps = number_of(job.volume.id) == 1 && has_unlisted_dumps(head->state, run->number);
    UnlistedDumps dumps(config_, options_, *client_, head->state,
                        std::bind_front(is_unlisted, std::cref(head->state)), &hosts);
    PLUCK_TRY(owes_dumps ? dumps.complete(*run) : Result<>());
    VolumeArchiver archiver(config_, options_, *client_, head->state, *run, std::move(*plan), &hosts);
    PLUCK_TRY(archiver.complete());
    PLUCK_TRY(archiver.check_two_copies());
    PLUCK_TRY(dumps.check_two_copies());
    report(archiver, *run);
    RangeSet<PageNumber>& pages = result_.verified.log.pages;
    pages = pages - spared_for_other_runs(*client_, *run, head->state, pages);
    if (owes_dumps) {
      // A dump is listed if it is saved after its run's first volume was opened.
      const bool is_cut = job.kind == ArchiveJob::Kind::volume;
      PLUCK_TRY(note_unlisted(dumps,
                              is_cut ? archiver.saved_dumps() : archiver.planned().dumps - run->open_dumps,
                              head->state, run->number));
    }
    // The leader could only log its refusal, where an archiver's failure raises an alarm.
    LogState noted = head->state;
    PLUCK_TRY(note_verified(noted, job.volume.id, result_.verified));
    const bool changes_totals =
        is_dump_volume(number_of(job.volume.id)) ? !run->open : archiver.planned().is_last();
    if (is_verified || !changes_totals) {
      return {};
    }
    return sum_up(*client_, run->number).map([this](ArchivedRun ended) {
      result_.verified.log.ended = std::move(ended);
    });
  }

  /// `owed` has the trigger of each unlisted dump, unless a page of the first volume is lost.
  Result<> note_unlisted(const UnlistedDumps& dumps, const RangeSet<uint64_t>& owed, const LogState& state,
                         RunNumber run) {
    VerifiedVolume& verified = result_.verified;
    if (!verified.lost_pages.empty()) {
      return {};
    }
    if (const auto lacking = owed - dumps.accounted_for();
        !lacking.empty() && !state.released.contains(run)) {
      return failure(
          "the cluster has lost the record of the dump with the trigger {}. Bring the disk back; if none "
          "will "
          "come, give `pluck archive --run {} --accept-losses`",
          lacking.ranges.front().begin, run);
    }
    std::vector<VerifiedDumps> named;
    for (const auto& [id, volume] : dumps.volumes()) {
      named.push_back({.volume = id,
                       .records = volume.report().records,
                       .lost_packs = packs_to_spare(volume.lost_packs()),
                       .damaged = as_damaged(run, volume.report().losses.damaged)});
      if (state.version < version_naming_dumps) {
        verified.lost_packs.add(named.back().lost_packs);
      }
    }
    verified.unlisted = std::move(named);
    return {};
  }

  Result<TaskResult> ask(const TaskNews& question) const {
    TaskResult answer = help_.ask(question);
    return answer.error ? failure("{}", *answer.error) : Result<TaskResult>(std::move(answer));
  }

  Result<VolumePlan> plan_for(const ArchiveJob& job, RunInfo& run) {
    if (job.kind == ArchiveJob::Kind::volume) {
      return plan_volume(*client_, run, job.volume);
    }
    if (job.kind == ArchiveJob::Kind::whole_run) {
      return RunWatch::open(*client_, run.number).and_then([&](RunWatch watch) {
        run = watch.run();
        return plan_volume(*client_, watch_.emplace(std::move(watch)));
      });
    }
    auto plans = plan_archived_volumes(options_.folders, run.number, run.lineage, number_of(job.volume.id));
    PLUCK_TRY(plans);
    if (plans->empty()) {
      return failure("it lacks lost data, which can be added only while a folder has the volume");
    }
    return std::move(plans->begin()->second);
  }

  void report(const VolumeArchiver& archiver, const RunInfo& run) {
    const VolumeManifest& volume = archiver.planned();
    const ArchiveReport& report = archiver.report();
    const bool is_of_dumps = is_dump_volume(volume.name.number);
    result_.verified = {
        .folders = marks_,
        .end = {volume.run.head, {volume.name.cluster, volume.name.era, volume.run.head_place}},
        .verified_at = run.position(),
        .pages = volume.pages,
        .triggers = volume.triggers,
        .records = report.records,
        .has_samples = report.has_samples,
        .lacks_records = !report.losses.records.empty() || !report.losses.pages.empty(),
        .lost_pages = report.losses.pages,
        .lost_packs = packs_to_spare(archiver.lost_packs()),
        .log = {archiver.verified_pages()},
        .dumps = is_of_dumps ? 0 : length_of(volume.dumps),
        .damaged = as_damaged(run.number, report.losses.damaged)};
  }

  const Config& config_;
  const std::vector<ArchiveFolder>& marks_;
  TaskHelp& help_;
  TaskResult result_;
  ArchiveOptions options_;
  std::unique_ptr<Client> client_;
  std::optional<RunWatch> watch_;
};

}  // namespace

Result<TaskResult> do_task(const Config& config, const ArchiveTask& task, TaskHelp& help) {
  try {
    TaskDoer doer(config, task.marks, help);
    return std::visit(doer, task.what).map_error([](Error error) {
      absl::StrReplaceAll(
          {{"copy one to", "put one on"}, {"give --same-filesystem", "set archive.same_filesystem"}},
          &error.message);
      return error;
    });
  } catch (const std::filesystem::filesystem_error& error) {
    return failure("cannot use {}: {}", error.path1().native(), error.code().message());
  }
}

}  // namespace pluck

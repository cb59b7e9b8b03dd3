#include "archiver/archive_run.h"

#include <thread>

#include "archive/archive_folder.h"
#include "archiver/lost_manifests.h"
#include "archiver/shared_pages.h"
#include "archiver/unlisted_dumps.h"
#include "client/run_list.h"
#include "core/wording.h"
#include "export/last_look.h"
#include "log/archive_places.h"
#include "log/damaged_volumes.h"
#include "log/hole.h"
#include "log/volumes.h"
#include "logbook/logbook_calls.h"
#include "output/text.h"

namespace pluck {
namespace {

namespace fs = std::filesystem;

constexpr Duration look_for_closing_every = 100ms;

bool is_archived_in_part(const LogState& state, RunNumber run) {
  return state.volumes.archived.overlaps(volumes_of(run));
}

void add_to(ArchiveReport& sum, const ArchiveReport& volume) {
  sum.records += volume.records;
  sum.files += volume.files;
  sum.bytes += volume.bytes;
  sum.mended += volume.mended;
  sum.has_samples &= volume.has_samples;
  sum.losses.add(volume.losses);
}

/// A run's volumes, and the order to free them.
class RunArchiver {
 public:
  RunArchiver(const Config& config, const ArchiveOptions& options, Client& client, LogState state,
              RunInfo run)
      : config_(config), options_(options), client_(client), state_(std::move(state)), run_(std::move(run)) {}

  /// With `may_lack`, the folders of a freed run may list a loss though the options accept none.
  Result<ArchiveReport> archive(const std::vector<ArchiveFolder>& marked, bool may_lack) {
    PLUCK_TRY(plan());
    PLUCK_TRY(complete());
    Result<ClusterSigns> last_look;
    if ((!report_.was_freed && has_losses() && !is_under_way()) || accepts_again()) {
      PLUCK_TRY(check_losses_accepted());
      last_look = take_last_look(config_, client_, [this] { return complete(); });
      PLUCK_TRY(last_look);
    }
    for (VolumeArchiver& volume : volumes_) {
      PLUCK_TRY(volume.check_two_copies());
    }
    PLUCK_TRY(dumps_.check_two_copies());
    if (!config_.archive.is_on()) {  // There are no archivers to leave the rest to.
      PLUCK_TRY(check_can_archive_whole(state_, run_.number, false));
    }
    const bool has_moved = !is_noted_in(state_, run_.number, marked);
    Result<ArchivedLog> log = news_for_log();
    PLUCK_TRY(log);
    if (!is_under_way() && (has_moved || accepts_again() || !log->pages.empty() ||
                            state_.archived.contains(run_.number) != report_.has_samples)) {
      PLUCK_TRY(check_can_note(has_moved, may_lack));
      PLUCK_TRY(client_.command(ReleaseRun{.run = run_.number,
                                           .verified_at = run_.position(),
                                           .last_look = *last_look,
                                           .archive = marked,
                                           .has_samples = report_.has_samples,
                                           .log = std::move(*log),
                                           .damaged = damaged()}));
    } else {
      enter_command(config_, fmt::format("archive: the copies of run {} were checked, with {} mended",
                                         run_.number, counted(report_.mended, "file")));
    }
    const RangeSet<RunNumber> earlier = RangeSet<RunNumber>{{{RunNumber{1}, run_.number}}} - state_.skipped -
                                        whole_runs_in(state_.volumes.archived);
    if (!earlier.empty() && run_.number == state_.run) {
      report_.log_waits_for = earlier.ranges.front().begin;
    }
    return report_;
  }

 private:
  bool is_left_to_this() const { return !config_.archive.is_on() && is_closed(state_, run_.number); }

  /// Adds the volumes that the cluster still has, and that no archiver will write.
  Result<> plan_logged(std::map<uint32_t, VolumePlan>& plans) {
    std::vector<LoggedVolume> logged =
        options_.accept_losses && !is_under_way() ? state_.volumes.unsettled : std::vector<LoggedVolume>();
    if (is_left_to_this()) {
      std::ranges::copy(state_.volumes.waiting, std::back_inserter(logged));
      std::ranges::copy(state_.volumes.dumps, std::back_inserter(logged));
    }
    for (LoggedVolume& volume : logged) {
      if (run_of(volume.id) == run_.number && !plans.contains(number_of(volume.id))) {
        volume.first_page = std::max(volume.first_page, run_.first_page);
        PLUCK_TRY(plan_volume(client_, run_, volume).map([&](VolumePlan plan) {
          // A page that comes back may have later triggers of the run.
          plan.triggers.end = volume.is_last ? max_trigger_number + 1 : plan.triggers.end;
          plans.emplace(number_of(volume.id), std::move(plan));
        }));
      }
    }
    return {};
  }

  /// Whether the archivers have more of it to do.
  bool is_under_way() const {
    const auto is_its = [this](const LoggedVolume& volume) { return run_of(volume.id) == run_.number; };
    return is_archived_in_part(state_, run_.number) && !is_left_to_this() &&
           (std::ranges::any_of(state_.volumes.waiting, is_its) ||
            std::ranges::any_of(state_.volumes.dumps, is_its) || !open_dumps_of(state_, run_.number).empty());
  }

  bool accepts_again() const { return options_.accepts_again(state_, run_.number); }

  /// Whether the folders have as one volume a run that the log has cut, as version 4's command wrote it.
  bool is_cut_otherwise(const std::map<uint32_t, VolumePlan>& written) const {
    return !is_archived_in_part(state_, run_.number) && written.contains(1) &&
           written.at(1).manifest.is_last() && find_volume(state_, volume_id(run_.number, 2)) != nullptr;
  }

  Result<> plan() {
    Result<std::map<uint32_t, VolumePlan>> plans;
    // Before a restore, the archivers may have written the volumes that wait.
    if (is_archived_in_part(state_, run_.number) ||
        (is_left_to_this() && find_volume(state_, volume_id(run_.number, 1)) != nullptr)) {
      plans = plan_archived_volumes(options_.folders, run_.number, state_.lineage);
      PLUCK_TRY(plans);
      if (is_cut_otherwise(*plans)) {
        plans->clear();
      } else {
        std::erase_if(*plans, [this](const auto& plan) {
          return !state_.volumes.archived.contains(volume_id(run_.number, plan.first));
        });
        PLUCK_TRY(plan_logged(*plans));
        if (plans->empty() && !state_.released.contains(run_.number)) {
          return archived_elsewhere(state_, run_.number);
        }
      }
    }
    if (plans->empty()) {
      // The archivers would take the whole run for their first volume.
      PLUCK_TRY(check_can_archive_whole(state_, run_.number, config_.archive.is_on()));
      PLUCK_TRY(RunWatch::open(client_, run_.number).map([this](RunWatch watch) {
        watch_.emplace(std::move(watch));
      }));
      run_ = watch_.value().run();
      PLUCK_TRY(plan_volume(client_, watch_.value()).map([&](VolumePlan whole) {
        plans->emplace(1, std::move(whole));
      }));
    }
    const auto last = std::make_reverse_iterator(plans->lower_bound(first_dump_volume));
    const bool has_any = last != plans->rend();
    const bool has_end = is_under_way() || (has_any && last->second.manifest.is_last());
    absent_.add({1, uint64_t{has_any ? last->first : 0} + (has_end ? 1 : 2)});
    for (const LoggedVolume& waiting : state_.volumes.waiting) {
      if (run_of(waiting.id) == run_.number) {
        absent_.remove({number_of(waiting.id), uint64_t{number_of(waiting.id)} + 1});
      }
    }
    for (auto& [number, plan] : *plans) {
      absent_.remove({number, uint64_t{number} + 1});
      volumes_.emplace_back(config_, options_, client_, state_, run_, std::move(plan));
    }
    return {};
  }

  /// It mends all that it can before it fails.
  Result<> complete() {
    report_ = {.run = run_.number,
               .has_samples = absent_.empty() || !is_released(state_, run_.number),
               .was_freed = state_.released.contains(run_.number),
               .is_under_way = is_under_way(),
               .absent = absent_};
    lost_packs_ = 0;
    Result<> all;
    for (VolumeArchiver& volume : volumes_) {
      if (Result<> whole = volume.complete(); all) {
        all = std::move(whole);
      }
      count(volume);
    }
    const bool owes_dumps = watch_ || (has_unlisted_dumps(state_, run_.number) && !is_under_way());
    if (Result<> whole = owes_dumps ? dumps_.complete(run_) : Result<>(); all) {
      all = std::move(whole);
    }
    for (const auto& [id, volume] : dumps_.volumes()) {
      count(volume);
    }
    (owes_dumps ? report_.losses.records : report_.absent_dumps)
        .add(is_under_way() ? RangeSet<uint64_t>() : dumps_in_no_volume());
    return all;
  }

  void count(const VolumeArchiver& volume) {
    add_to(report_, volume.report());
    lost_packs_ += volume.lost_packs().size();
  }

  RangeSet<uint64_t> dumps_in_no_volume() const {
    RangeSet<uint64_t> accepted;
    RangeSet<uint64_t> held = dumps_.accounted_for();
    for (const VolumeArchiver& volume : volumes_) {
      (is_dump_volume(volume.planned().name.number) ? held : accepted).add(volume.planned().dumps);
    }
    return accepted - held;
  }

  Result<ArchivedLog> news_for_log() {
    ArchivedLog log;
    RangeSet<PageNumber> own;
    for (const VolumeArchiver& volume : volumes_) {
      log.pages.add(volume.verified_pages());
      own.add(volume.planned().pages);
      // So what was spared goes, once a manifest lists it and its files have been read back.
      if (options_.accept_losses && !is_dump_volume(volume.planned().name.number)) {
        log.pages.add((state_.volumes.freed.given_up_pages & RangeSet<PageNumber>{{volume.planned().pages}}) -
                      report_.losses.pages);
      }
    }
    if (options_.accept_losses) {
      // Even if another run's volume has them, since this run's readers do not look there.
      log.given_up = (report_.losses.pages & own) - log.pages -
                     (report_.was_freed ? state_.archived_pages : RangeSet<PageNumber>());
    }
    log.pages = (log.pages & own) - (state_.archived_pages - state_.volumes.freed.given_up_pages);
    log.pages = log.pages - spared_for_other_runs(client_, run_, state_, log.pages);
    log.pages.add(log.given_up);
    if (is_archived_in_part(state_, run_.number) &&
        (!is_left_to_this() || is_wholly_archived(state_, run_.number))) {
      return log;
    }
    return sum_up(client_, run_.number).map([&](const ArchivedRun& ended) {
      log.ended = ended;
      return log;
    });
  }

  /// Only the log tells of what the folders do not have.
  DamagedRecords damaged() const {
    const bool has_seen_all = report_.has_samples && absent_.empty() && report_.absent_dumps.empty();
    DamagedRecords records = has_seen_all ? DamagedRecords() : damaged_of(state_, run_.number);
    const DamagedRecords seen = as_damaged(run_.number, report_.losses.damaged);
    records.exact.add(seen.exact);
    records.rough.add(seen.rough);
    return records;
  }

  bool has_losses() const { return lost_packs_ > 0 || !report_.losses.empty(); }

  Result<> check_losses_accepted() const {
    if (options_.accept_losses) {
      return {};
    }
    return loss(
        "both folders have all that is left, but no storage node has a copy of {}. Repeat this once a "
        "disk with one has come back; if none will, give --accept-losses",
        report_.losses.empty() ? counted(lost_packs_, "pack") : report_.losses.in_words());
  }

  /// A new pair needs all volumes, and so does what has come back. Otherwise only those that list a loss have
  /// anything left to free.
  RangeSet<uint64_t> needed_but_absent(bool has_moved) const {
    if (has_moved || accepts_again()) {
      return absent_;
    }
    const VolumeId zero = volume_id(run_.number, 0);
    const RangeSet<VolumeId> lacking =
        state_.volumes.lacking() & RangeSet<VolumeId>{{volumes_of(run_.number)}};
    RangeSet<uint64_t> numbers;
    for (const Range<VolumeId> range : lacking.ranges) {
      numbers.add({range.begin - zero, range.end - zero});
    }
    for (const VolumeArchiver& present : volumes_) {
      const uint64_t number = present.planned().name.number;
      numbers.remove({number, number + 1});
    }
    return numbers;
  }

  Result<> check_can_note(bool has_moved, bool may_lack) const {
    if (const RangeSet<uint64_t> needed = needed_but_absent(has_moved); !needed.empty()) {
      return failure("neither folder has volume {}; put it back in one, and repeat this",
                     list_ranges(needed));
    }
    if ((has_moved || accepts_again()) && !report_.absent_dumps.empty()) {
      return failure(
          "neither folder has the dump with the trigger {}; put its volume back in one, and repeat this",
          list_ranges(report_.absent_dumps));
    }
    if (state_.archived.contains(run_.number) && has_losses() && !may_lack) {
      return loss(
          "these folders lack {}. If a supplement has that, put it beside the volume; if it was given up, "
          "give --accept-losses",
          report_.losses.in_words());
    }
    return {};
  }

  const Config& config_;
  const ArchiveOptions& options_;
  Client& client_;
  LogState state_;
  RunInfo run_;
  std::optional<RunWatch> watch_;
  std::deque<VolumeArchiver> volumes_;
  UnlistedDumps dumps_{config_, options_, client_, state_,
                       [this](VolumeId id) { return watch_ || is_unlisted(state_, id); }};
  RangeSet<uint64_t> absent_;
  ArchiveReport report_;
  uint64_t lost_packs_ = 0;
};

Result<> check_can_archive(const Head& head, const RunInfo& run) {
  if (!is_placed(head.place)) {
    return failure(
        "the end of the log is unknown; bring the disks back or run `pluck salvage`, and repeat this");
  }
  if (run.open && !is_archived_in_part(head.state, run.number)) {
    return failure("it is still open; `pluck run stop` or `pluck run roll` ends it");
  }
  if (!run.open_dumps.empty() && !is_archived_in_part(head.state, run.number)) {
    return failure("{}", not_saved_yet(run.open_dumps));
  }
  return {};
}

/// A disk that replaces one of `[archive]` takes its identity, so that the archivers go on with it.
Result<> renew_marks(const ArchiveOptions& options, const LogState& state) {
  const std::vector<ArchiveFolder>& both = state.volumes.folders;
  for (const fs::path& folder : options.new_folders) {
    for (const ArchiveFolder& logged : both) {
      if (std::error_code ignored;
          fs::equivalent(folder, logged.path, ignored) && is_lost(read_mark(folder))) {
        // The two may have exchanged their paths.
        const ArchiveFolder& other = logged == both.front() ? both.back() : both.front();
        const uint64_t id = read_mark(other.path) == logged.id ? other.id : logged.id;
        PLUCK_TRY(write_text(folder / mark_file_name, mark_text(id), DraftFiles::Existing::is_replaced));
        options.on_note(fmt::format("{} has its mark, and the archivers use it again.", logged.path));
      }
    }
  }
  return {};
}

/// The leader closes a run's last volume a commit or two after its stop.
Result<Head> head_once_closed(const Config& config, Client& client, RunNumber run) {
  for (Duration waited{}; waited < Client::default_patience; waited += look_for_closing_every) {
    Result<Head> head = client.head();
    if (!head || config.archive.is_on() || !has_stopped(head->state, run) ||
        !open_dumps_of(head->state, run).empty() || is_closed(head->state, run)) {
      return head;
    }
    std::this_thread::sleep_for(look_for_closing_every);
  }
  return failure("its last volume is not closed yet; see `pluck status`, and repeat this");
}

Result<ArchiveReport> archive(const Config& config, ArchiveOptions options, Client& client, const Head& head,
                              const RunInfo& run) {
  PLUCK_TRY(check_can_archive(head, run));
  const Result<Folders> folders = check_folders(config, options.folders, options.same_filesystem);
  PLUCK_TRY(folders);
  options.folders = *folders;
  std::vector<ArchivePlace> known = head.state.archives;
  known.push_back({head.state.volumes.folders});
  const auto marked = mark_folders(options.folders, known, options.new_folders, options.on_note);
  PLUCK_TRY(marked);
  options.marks = *marked;
  const auto lock = RunLock::take(*marked, run.number, options.on_note);
  PLUCK_TRY(lock);
  // Whoever held the lock may have freed the run.
  Result<Head> now = head_once_closed(config, client, run.number);
  PLUCK_TRY(now);
  if (!now->state.lineage.includes(run.position())) {
    return failure(
        "the storage folders have been emptied or restored, so it is no longer the one that was being read");
  }
  Result<RunInfo> found = run;
  const RemadeManifests remade = remake_lost_manifests(config, options, now->state, run.number);
  if (remade.are_any) {
    found = client.find_run(run.number).value_or(run);
  }
  // A freed log is read where the log has the folders. So they are noted before anything more is given up.
  if (options.accepts_again(now->state, run.number) && !is_noted_in(now->state, run.number, *marked)) {
    ArchiveOptions only_noting = options;
    only_noting.accept_losses = false;
    PLUCK_TRY(RunArchiver(config, only_noting, client, now->state, *found).archive(*marked, true));
    now = client.head();
    PLUCK_TRY(now);
    found = client.find_run(run.number);
    PLUCK_TRY(found);
  }
  Result<ArchiveReport> report =
      RunArchiver(config, options, client, now->state, *found).archive(*marked, options.accept_losses);
  // A volume without a manifest would pass for one that was moved away.
  PLUCK_TRY(report && !(report->absent.empty() && report->absent_dumps.empty()) ? remade.are_all
                                                                                : Result<>());
  return report;
}

}  // namespace

Result<ArchiveReport> archive_run(const Config& config, const ArchiveOptions& options) {
  const Result<std::unique_ptr<Client>> client = Client::connect(config);
  PLUCK_TRY(client);
  const Result<Head> head = (*client)->head();
  PLUCK_TRY(head);
  PLUCK_TRY(renew_marks(options, head->state));
  if (!options.run && head->state.run == RunNumber{0}) {
    return failure("no run has been started");
  }
  const RunNumber run = options.run.value_or(head->state.run);
  Result<RunInfo> found = (*client)->find_run(run);
  // The folders that the log names may have moved. The given ones have all that there is of a freed run.
  if (!found && head->state.released.contains(run) && is_wholly_archived(head->state, run)) {
    found =
        RunInfo{.number = run, .head = head->page, .lineage = head->state.lineage, .head_place = head->place};
  }
  PLUCK_TRY(found);
  return archive(config, options, **client, *head, *found).map_error([&](const Error& error) {
    return Error{
        error.kind,
        fmt::format("run {} is not {}: {}", run,
                    head->state.released.contains(run) ? "whole in both folders" : "freed", error.message)};
  });
}

}  // namespace pluck

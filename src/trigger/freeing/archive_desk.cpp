#include "trigger/freeing/archive_desk.h"

#include <spdlog/spdlog.h>

#include "log/archive_places.h"
#include "log/damaged_volumes.h"
#include "log/volumes.h"

namespace pluck {
namespace {

using Kind = ArchiveJob::Kind;
using State = ArchiveOutcome::State;

constexpr Duration orders_interval = 200ms;
constexpr Duration patience = 2s;
/// A connection can die without a word.
constexpr Duration redial_silence = 8s;
/// For the archivers to tell a new leader what they have in hand.
constexpr Duration roll_call = 500ms;
constexpr Duration marking_turn = 10s;
constexpr Range<Duration> pause_after_failure{1s, 4s};
constexpr Range<Duration> pause_between_looks{10s, 10min};
/// Of whole runs, and likewise of supplements: so many are tried at a time.
constexpr size_t most_of_a_kind = 32;
/// That leaves room for the epochs that a few hundred salvages skip.
constexpr uint64_t attempts_of_an_epoch = 1U << 26;

}  // namespace

ArchiveDesk::ArchiveDesk(const TriggerContext& context, LogWriter& log,
                         std::function<void(const ArchivedLog&)> on_archived)
    : world_(context.world),
      config_(context.config),
      log_(log),
      on_archived_(std::move(on_archived)),
      nodes_(config_.nodes_of(Role::archiver)),
      archivers_(nodes_.size()) {
  for (const Node& node : nodes_) {
    world_.dial(node.id);
  }
}

void ArchiveDesk::on_state(uint32_t archiver, ArchiverState state) {
  Archiver& known = archivers_[archiver];
  known.state = std::move(state);
  known.heard_at = world_.now();
  known.is_new = true;
  known.owes_answer = false;
}

bool ArchiveDesk::answers(uint32_t archiver) const {
  const std::optional<Instant>& heard_at = archivers_[archiver].heard_at;
  return heard_at && world_.now() < *heard_at + patience && world_.is_open(peer_of(nodes_[archiver]));
}

bool ArchiveDesk::are_configured(std::span<const ArchiveFolder> folders) const {
  return are_at(folders, config_.archive.dirs);
}

void ArchiveDesk::step(const FirstUnsaved& first_unsaved) {
  began_at_ = began_at_.value_or(world_.now());
  list_tasks(first_unsaved);
  for (uint32_t archiver = 0; archiver < archivers_.size(); ++archiver) {
    if (std::exchange(archivers_[archiver].is_new, false)) {
      take_marks(archiver);
      for (const ArchiveOutcome& outcome : archivers_[archiver].state.outcomes) {
        take(archiver, outcome);
      }
    }
  }
  // It may have been deposed.
  if (log_.is_out_of_touch()) {
    return;
  }
  if (are_configured(log_.committed_state().volumes.folders)) {
    deal();
  } else {
    choose_marker();
  }
  send_orders();
}

/// An archiver reads only what is committed.
void ArchiveDesk::list_tasks(const FirstUnsaved& first_unsaved) {
  const LogState& committed = log_.committed_state();
  std::map<VolumeId, Task> tasks;
  const auto list = [&](Kind kind, const LoggedVolume& volume) {
    if (const auto known = tasks_.find(volume.id); known != tasks_.end() && known->second.job.kind == kind) {
      tasks.insert(tasks_.extract(known));
    } else {
      const bool was_just_written = known != tasks_.end();
      tasks[volume.id] = {.job = {kind, volume},
                          .due = world_.now() + (was_just_written ? pause_between_looks.begin : 0s)};
    }
  };
  const auto list_first = [&]<class Id>(Kind kind, const RangeSet<Id>& set, auto volume_of) {
    size_t count = 0;
    for (const Range<Id> range : set.ranges) {
      for (Id id = range.begin; id < range.end && count < most_of_a_kind; ++id, ++count) {
        list(kind, {.id = volume_of(id)});
      }
    }
  };
  for (const auto* volumes : {&committed.volumes.waiting, &committed.volumes.dumps}) {
    for (const LoggedVolume& volume : *volumes) {
      if (volume.end) {
        list(Kind::volume, volume);
      }
    }
  }
  RangeSet<RunNumber> runs = uncut_runs(committed);
  for (auto next = first_unsaved({}); next; next = first_unsaved(trigger_id(run_of(*next) + 1, 0))) {
    runs.remove({run_of(*next), run_of(*next) + 1});
  }
  list_first(Kind::whole_run, runs, [](RunNumber run) { return volume_id(run, 1); });
  list_first(Kind::supplement, committed.volumes.lacking(), std::identity());
  for (auto& [id, left] : tasks_) {
    assign(left, std::nullopt);
  }
  tasks_ = std::move(tasks);
}

/// A host that lacks a mount marks its bare mount point. So marks count only once a second host sees them.
void ArchiveDesk::take_marks(uint32_t archiver) {
  const std::vector<ArchiveFolder>& marked = archivers_[archiver].state.marked;
  if (are_configured(log_.state().volumes.folders) || !are_configured(marked) ||
      marked[0].id >= marked[1].id) {
    return;
  }
  if (marked != proposed_ && archiver == marker_) {
    proposed_ = marked;
    proposer_ = archiver;
  }
  if (marked == proposed_ && (archiver != proposer_ || !has_several_storage_hosts(config_, log_.state()))) {
    spdlog::info("the archive is in {} and {}", marked[0].path, marked[1].path);
    LogState& state = log_.change_state();
    state.volumes.folders = marked;
    note_paths(state, marked);
  }
}

void ArchiveDesk::take(uint32_t archiver, const ArchiveOutcome& outcome) {
  const auto found = tasks_.find(outcome.volume);
  if (found == tasks_.end()) {
    return;
  }
  Task& task = found->second;
  if (task.job.attempt == 0 && outcome.state != State::failed && world_.now() >= task.due) {
    assign(task, archiver);
    task.job.attempt = outcome.attempt;
  }
  if (task.holder != archiver || task.job.attempt != outcome.attempt || outcome.state == State::working) {
    return;
  }
  put_off(task);
  if (outcome.state == State::failed) {
    return;
  }
  // A look that finds nothing costs no page.
  LogState state = log_.state();
  if (const Result<> noted = note_verified(state, outcome.volume, outcome.verified); !noted) {
    spdlog::error("volume {} of run {} is not freed, although {} has written it: {}",
                  number_of(outcome.volume), run_of(outcome.volume), nodes_[archiver].name,
                  noted.error().message);
  } else if (task.job.kind != Kind::supplement || state.volumes.freeable != log_.state().volumes.freeable ||
             !(outcome.verified.log.pages - state.archived_pages).empty() ||
             !list_the_same_damage(state.volumes, log_.state().volumes)) {
    log_.change_state() = std::move(state);
    on_archived_(outcome.verified.log);
  }
}

/// A task that has succeeded leaves the list once that is committed.
void ArchiveDesk::put_off(Task& task) {
  const Range<Duration> pause = task.job.kind == Kind::supplement ? pause_between_looks : pause_after_failure;
  task.pause = std::clamp(2 * task.pause, pause.begin, pause.end);
  task.due = world_.now() + task.pause;
  assign(task, std::nullopt);
}

void ArchiveDesk::assign(Task& task, std::optional<uint32_t> archiver) {
  if (task.holder) {
    --archivers_[*task.holder].jobs;
  }
  task.holder = archiver;
  if (archiver) {
    ++archivers_[*archiver].jobs;
    archivers_[*archiver].next_orders = {};
  }
}

/// Volumes go first. Dumps and the other kinds leave each archiver room for one, since they may take hours.
void ArchiveDesk::deal() {
  const auto is_heard = [](const Archiver& archiver) { return archiver.heard_at.has_value(); };
  if (world_.now() < began_at_.value() + roll_call && !std::ranges::all_of(archivers_, is_heard)) {
    return;
  }
  for (auto& [id, task] : tasks_) {
    if (task.holder && !answers(*task.holder)) {
      assign(task, std::nullopt);
    }
  }
  for (const Kind kind : {Kind::volume, Kind::whole_run, Kind::supplement}) {
    for (auto& [id, task] : tasks_) {
      if (task.job.kind != kind || task.holder || world_.now() < task.due) {
        continue;
      }
      std::optional<uint32_t> best;
      const bool is_quick = kind == Kind::volume && !is_dump_volume(number_of(id));
      size_t fewest = is_quick ? max_jobs_of_an_archiver : max_jobs_of_an_archiver - 1;
      for (uint32_t turn = 0; turn < archivers_.size() && fewest > 0; ++turn) {
        const uint32_t archiver = (next_turn_ + turn) % archivers_.size();
        if (archivers_[archiver].jobs < fewest && is_fit(archiver)) {
          best = archiver;
          fewest = archivers_[archiver].jobs;
        }
      }
      if (!best) {
        continue;
      }
      next_turn_ = *best + 1;
      task.job.attempt = log_.epoch().value * attempts_of_an_epoch + ++attempts_;
      assign(task, best);
    }
  }
}

/// One that cannot mark, as when its host lacks a mount, must not hold up the others.
void ArchiveDesk::choose_marker() {
  for (uint32_t turn = 1; turn <= archivers_.size() && world_.now() >= marks_until_; ++turn) {
    if (const uint32_t archiver = (marker_ + turn) % archivers_.size(); answers(archiver)) {
      marker_ = archiver;
      marks_until_ = world_.now() + marking_turn;
      archivers_[archiver].next_orders = {};
    }
  }
}

void ArchiveDesk::send_orders() {
  const Instant now = world_.now();
  const std::vector<ArchiveFolder>& folders = log_.committed_state().volumes.folders;
  std::optional<ArchiveOrders> orders;
  for (const Node& node : nodes_) {
    Archiver& archiver = archivers_[node.index];
    if (archiver.owes_answer && now >= archiver.asked_at + redial_silence) {
      archiver.asked_at = now;
      world_.close(peer_of(node));
    }
    // It drops the jobs that orders leave out once it has told this leader of them.
    if (now < archiver.next_orders || archiver.owes_answer || !world_.is_open(peer_of(node))) {
      continue;
    }
    if (!orders) {
      orders = {.as_of = log_.committed_state().lineage.position(log_.committed_place())};
      for (uint32_t each = 0; each < archivers_.size(); ++each) {
        orders->fit.add({each, each + (is_fit(each) ? 1 : 0)});
      }
    }
    orders->mark =
        node.index == marker_ && now < marks_until_ && !are_configured(log_.state().volumes.folders);
    orders->folders = are_configured(folders) ? folders
                      : orders->mark          ? std::vector<ArchiveFolder>()
                                              : proposed_;
    orders->jobs.clear();
    for (const auto& [id, task] : tasks_) {
      if (task.holder == node.index) {
        orders->jobs.push_back(task.job);
      }
    }
    world_.send(peer_of(node), *orders);
    archiver.next_orders = now + orders_interval;
    archiver.owes_answer = true;
    archiver.asked_at = now;
  }
}

}  // namespace pluck

#include "trigger/control/run_control.h"

#include <spdlog/spdlog.h>

#include "core/limit.h"
#include "log/archive_places.h"
#include "log/clock_offsets.h"
#include "log/damaged_volumes.h"
#include "log/dumps.h"
#include "log/hole.h"
#include "log/reserve.h"
#include "log/run_comment.h"
#include "log/volumes.h"
#include "trigger/commit/note_watch.h"

namespace pluck {
namespace {

constexpr size_t max_waiting_replies = 65536;
/// A run is rolled over an hour before it would run out of numbers at 1 MHz. Only named scenarios shrink it.
constexpr size_t nearly_all_numbers = max_trigger_number - UINT32_MAX;
constexpr Limit most_triggers{"triggers of a run", nearly_all_numbers, nearly_all_numbers};
/// Links that are well report sooner. For those that are not, a client's time limit may be too short.
constexpr Duration longest_roll = 1s;
/// For a storage node that has just come back to be dialled, and to take pages.
constexpr Duration longest_wait_for_a_number = 2s;
constexpr Duration reserving_page_interval = 250ms;

std::shared_ptr<const RunSettings> next_settings(const Config& config,
                                                 const ConfigurationLog& configuration) {
  RunSettings settings = settings_of(config);
  settings.selection = configuration.in_force().selection;
  settings.uninstalled = configuration.next_uninstalled();
  return std::make_shared<RunSettings>(std::move(settings));
}

/// What `pluck down` sends to a cluster at rest may be repeated freely, and must cost no further page.
bool leaves_a_trace(const Action& action, const LogState& state) {
  const auto* set = std::get_if<SetPhase>(&action);
  const bool stops_nothing = set != nullptr && !is_open(set->phase) && state.phase == RunPhase::stopped;
  return !stops_nothing && !std::holds_alternative<MarkCleanEnd>(action);
}

}  // namespace

RunControl::RunControl(const TriggerContext& context, LogWriter& log, const Ledger& ledger, RunClock& clock,
                       ConfigurationLog& configuration, DeadTimeLog& dead_time)
    : context_(context),
      log_(log),
      configuration_(configuration),
      dead_time_(dead_time),
      open_settings_(std::make_shared<RunSettings>(ledger.settings)),
      next_settings_(next_settings(context.config, configuration)),
      clock_(clock),
      restatement_(ledger.restatement),
      prefix_(context, log, ledger, configuration,
              [this] {
                if (restatement_) {
                  restate_start();
                }
              }),
      search_(context, log, clock) {
  search_.take_up(configuration.in_force());
  if (is_salvage(log.epoch(), ledger.header)) {
    skip_lost_tail(ledger.header);
  }
}

/// Any later trigger of the open run may have been numbered already, so the run ends where the log does.
void RunControl::skip_lost_tail(const PageHeader& last) {
  // Whether it has unsaved triggers is known only to settle_inheritance().
  if (is_open()) {
    begin_stopping(last.state.accounted_until.value_or(last.written_at));
  }
  LogState& state = log_.change_state();
  state.cut_short.add(last.state.draining);
  if (last.state.phase != RunPhase::stopped) {
    state.cut_short.add({state.run, state.run + 1});
  }
  // A bookmark may have told the search of runs beyond the page's reserve.
  const RunNumber next = std::max(reserve_of(state) + 1, state.lineage.eras.back().first_run);
  state.skipped.add({state.run + 1, next});
  state.salvaged_at = DetectorTime::max();
  spdlog::warn("salvaged: going on from log page {}, and the next run is run {}", last.number,
               next_run(state));
}

Result<> RunControl::check_reserved(RunNumber run) const {
  const LogState& state = log_.state();
  if (run <= state.reserved_through || state.storage_nodes < state.retired.size() + 3) {
    return {};
  }
  return failure(
      "run {} needs the log on a third storage node first. Bring back or retire the one that is out, and try "
      "again",
      run);
}

void RunControl::settle_inheritance() {
  // Today's links have nothing to report on a run of another detector, or from before a salvage.
  if (!detector_has_changed()) {
    for (const Range<RunNumber> runs : (log_.state().draining - log_.state().cut_short).ranges) {
      for (RunNumber run = runs.begin; run < runs.end; ++run) {
        dead_time_.inherit(run);
      }
    }
  }
  finish_runs();
  const RunNumber run = log_.state().run;
  const Duration offset = context_.config.links.clock_offset;
  const char* const why_it_ends =
      !restatement_            ? "the log has lost its start"
      : detector_has_changed() ? "the detector or its source of samples has changed"
      : clock_offset_of(log_.state(), run).value_or(offset) != offset ? "clock_offset_s has changed"
                                                                      : nullptr;
  if (is_open() && why_it_ends != nullptr) {
    stop();
    untold_.emplace_back(
        log_.after_commit(),
        Occurrence{"run_ended", fmt::format("run {} was ended, since {}", run, why_it_ends)});
  } else if (is_open()) {
    restate_after_ = PageNumber{};
  }
}

/// The distance from the start grows fourfold each time, so a run of any length has a dozen copies or so.
void RunControl::restate_start() {
  const PageNumber page = log_.append(restatement_.value());
  const PageNumber first = log_.state().run_page;
  restate_after_ = is_open() ? std::optional(page + 3 * (page - first)) : std::nullopt;
}

void RunControl::restate() {
  configuration_.restate();
  if (restatement_) {
    log_.append(*restatement_);
  }
  if (const LogState& state = log_.state(); is_open() && !state.excluded.empty()) {
    log_.append({state.run, clock_.now(), ExclusionsChanged{state.excluded}});
  }
  configuration_.log_prescales(clock_.now());
  dead_time_.restate();
}

bool RunControl::detector_has_changed() const {
  return !have_the_same_samples(*open_settings_, *next_settings_);
}

void RunControl::on_command(Peer peer, const Command& command) {
  // It is no operator's command, so it leaves no trace among those, and overtakes none that matters to it.
  if (const auto* note = std::get_if<NoteSearch>(&command.action)) {
    answer(peer, command.tag, carry_out(*note, command.repeated));
    return;
  }
  if (const auto* release = std::get_if<ReleaseRun>(&command.action);
      release != nullptr && !release->last_look.empty()) {
    // An earlier sending must not take effect after this one has been refused.
    std::erase_if(releases_,
                  [&](const Release& other) { return command.id && other.command.id == command.id; });
    releases_.push_back({peer, command, std::make_unique<ReturnCheck>(context_, release->last_look)});
    return;
  }
  // Commands take effect in their order, so that no run starts behind a stop.
  if (const std::optional<Start> earlier = std::exchange(start_, std::nullopt)) {
    take_up(earlier->peer, earlier->command);
  }
  if (std::holds_alternative<StartRun>(command.action) || std::holds_alternative<RollRun>(command.action)) {
    start_ = {peer, command, context_.world.now() + longest_wait_for_a_number};
    decide_start();
  } else {
    take_up(peer, command);
  }
}

/// The pages so far may have missed a node that is sound now, and an idle log writes no other.
void RunControl::decide_start() {
  if (!start_) {
    return;
  }
  const Instant now = context_.world.now();
  if (check_reserved(next_run(log_.state())) || now >= start_->refuse_at) {
    const Start due = *std::exchange(start_, std::nullopt);
    take_up(due.peer, due.command);
  } else if (now >= next_reserving_page_ &&
             std::ranges::count_if(context_.blobs.rooms(), &PackRoom::answers) >=
                 std::ssize(log_.state().retired) + 3) {
    next_reserving_page_ = now + reserving_page_interval;
    log_.change_state();
  }
}

void RunControl::take_up(Peer peer, const Command& command) {
  const Result<> result = carry_out_once(command);
  const auto* set = std::get_if<SetPhase>(&command.action);
  if (result && set != nullptr && set->phase == RunPhase::stopped) {
    stops_.push_back({peer, command.tag, set->run});
  } else if (const auto* roll = std::get_if<RollRun>(&command.action); result && roll != nullptr) {
    rolls_.push_back({peer, command.tag, roll->run - 1, context_.world.now() + longest_roll});
  } else {
    answer(peer, command.tag, result);
  }
}

/// Says whether it has been answered.
bool RunControl::decide(const Release& release) {
  const RunNumber run = std::get<ReleaseRun>(release.command.action).run;
  const std::optional<Result<>> verdict = log_.state().released.contains(run)
                                              ? std::optional(Result<>())
                                              : release.check->poll(log_.state().retired);
  if (!verdict) {
    return false;
  }
  answer(release.peer, release.command.tag,
         *verdict
             ? carry_out_once(release.command)
             : failure("run {} is not released: {}; repeat this once all storage nodes are steady or retired",
                       run, verdict->error().message));
  return true;
}

Result<> RunControl::carry_out_once(const Command& command) {
  const bool is_noted = leaves_a_trace(command.action, log_.state());
  if (command.repeated && command.id) {
    const CommandHistory& history = log_.state().commands;
    if (std::ranges::count(history.latest, *command.id) > 0) {
      // The last leader may have failed before it could tell of it.
      untold_.emplace_back(log_.after_commit(), describe_repeated_command(command));
      return {};
    }
    if (is_noted && !history.remembers_all_after(command.comes_after)) {
      return failure(
          "it is not known whether the command took effect: its answer was lost, and too much has happened "
          "since; see `pluck status`");
    }
  }
  Occurrence told = describe_command(command, log_.state(), configuration_.in_force().selection);
  const bool may_be_done = command.repeated && !command.id;
  PLUCK_TRY(std::visit([&](const auto& action) { return carry_out(action, may_be_done); }, command.action));
  if (is_noted) {
    CommandHistory& history = log_.change_state().commands;
    untold_.emplace_back(log_.after_commit(), std::move(told));
    ++history.count;
    history.latest.push_back(command.id.value_or(CommandId{}));
    if (history.latest.size() > remembered_commands) {
      history.latest.erase(history.latest.begin());
    }
  }
  return {};
}

void RunControl::answer(Peer peer, uint64_t tag, const Result<>& result) {
  CommandDone done{.tag = tag,
                   .error = result ? std::nullopt : std::optional(result.error().message),
                   .commands = log_.state().commands.count};
  replies_.push_back({peer, log_.after_commit(), [this, peer, done] { context_.world.send(peer, done); }});
}

void RunControl::on_ask_head(Peer peer, AskHead ask, const LostRecords* lost) {
  if (ask.wants_new_page) {
    log_.change_state();
  }
  replies_.push_back(
      {peer, ask.wants_new_page ? log_.after_commit() : log_.after_confirmation(), [this, peer, ask, lost] {
         Head head{ask.tag, log_.head().value(), log_.told_state(), clock_.now(), log_.committed_place()};
         head.state.lineage = context_.notes.complete(head.state.lineage);
         head.suspects = suspects_among(head.state, lost);
         context_.world.send(peer, head);
       }});
}

void RunControl::step(std::optional<TriggerId> oldest_unsaved) {
  if (log_.state().salvaged_at == DetectorTime::max() && clock_.is_set()) {
    log_.change_state().salvaged_at = clock_.now() - clock_.lead();
  }
  if (restate_after_ && log_.has_reached({.page = *restate_after_})) {
    restate_start();
  }
  if (const LogState& state = log_.state();
      state.phase == RunPhase::running && state.counts.accepted >= most_triggers() && clock_.is_set()) {
    // It is tried again while the next number is not reserved.
    std::ignore = carry_out_once(
        {.action = RollRun{.run = state.run + 1, .comment = "the last run had no more numbers"}});
  }
  finish_runs();
  prefix_.step();
  search_.step();
  for (; !untold_.empty() && log_.has_reached(untold_.front().first); untold_.pop_front()) {
    context_.tell(std::move(untold_.front().second));
  }
  decide_start();
  std::erase_if(releases_, std::bind_front(&RunControl::decide, this));
  std::erase_if(rolls_, [&](const Roll& roll) {
    const bool done = dead_time_.is_final(roll.ended) || context_.world.now() >= roll.answer_by;
    if (done) {
      answer(roll.peer, roll.tag, {});
    }
    return done;
  });
  std::erase_if(stops_, [&](const Stop& stop) {
    // Only after the commit, so that every client has been sent its last `saved` before this answer. A run
    // that was rolled over may outlast its successors.
    const LogState& committed = log_.committed_state();
    const bool done = has_stopped(committed, stop.run) && !has_unwritten_dump(committed, stop.run) &&
                      !committed.draining.overlaps(Range<RunNumber>{{}, stop.run}) &&
                      (!oldest_unsaved || run_of(*oldest_unsaved) > stop.run);
    if (done) {
      answer(stop.peer, stop.tag, {});
    }
    return done || !context_.world.is_open(stop.peer);
  });
  if (replies_.size() > max_waiting_replies) {
    context_.world.close(replies_.back().peer);
  }
  std::erase_if(replies_, [&](const Reply& reply) {
    if (log_.has_reached(reply.mark)) {
      reply.send();
    }
    return log_.has_reached(reply.mark) || !context_.world.is_open(reply.peer);
  });
}

Result<> RunControl::carry_out(const StartRun& command, bool repeated) {
  const LogState& state = log_.state();
  if (repeated && command.run <= state.run) {
    return {};
  }
  // One that is stopping may wait for a readout node for long.
  if (is_open()) {
    return failure("run {} is still {}; stop it first", state.run, name_of(state.phase));
  }
  if (command.run <= state.run) {
    return failure("run {} has been taken already", command.run);
  }
  if (command.run != next_run(state) || command.run.value > max_run_number) {
    return failure("run {} cannot follow run {}", command.run, state.run);
  }
  PLUCK_TRY(check_comment(command.comment));
  PLUCK_TRY(check_reserved(command.run));
  PLUCK_TRY(start(command.run, clock_.now(), command.comment));
  search_.begin_run(restatement_.value().at, false);
  return {};
}

Result<> RunControl::carry_out(const RollRun& roll, bool repeated) {
  const LogState& state = log_.state();
  if (repeated && roll.run <= state.run) {
    return {};
  }
  if (state.phase != RunPhase::running || roll.run != state.run + 1 || roll.run.value > max_run_number) {
    return failure("run {} is not running", roll.run - 1);
  }
  PLUCK_TRY(check_comment(roll.comment));
  PLUCK_TRY(check_reserved(roll.run));
  const DetectorTime now = clock_.now();
  stop(now);
  PLUCK_TRY(start(roll.run, now, roll.comment));
  search_.begin_run(restatement_.value().at, true);
  return {};
}

Result<> RunControl::start(RunNumber run, DetectorTime at, const std::string& comment) {
  spdlog::info("starting run {}", run);
  at = clock_.begin_run(at);
  open_settings_ = next_settings_;
  configuration_.begin_run();
  const RunEvent started{run, at, RunStarted{.settings = *open_settings_, .comment = comment}};
  const PageNumber page = log_.append(started);
  restatement_ = as_restatement(started, page);
  restate_after_ = page;
  dead_time_.begin_run(run, at);
  LogState& state = log_.change_state();
  state.run = run;
  state.phase = RunPhase::running;
  state.counts = {};
  state.volumes.records = 0;
  state.cursor = 0;
  state.run_page = page;
  configuration_.log_prescales(at);
  note_clock_offset(state, context_.config.links.clock_offset);
  // The detector may have shrunk since they were excluded.
  state.excluded.remove({LinkId{context_.config.detector.links()}, LinkId{UINT32_MAX}});
  if (!state.excluded.empty()) {
    log_.append({run, at, ExclusionsChanged{state.excluded}});
  }
  return {};
}

Result<> RunControl::carry_out(SetPhase set, bool repeated) {
  const LogState& state = log_.state();
  if (set.run > state.run) {
    return failure("there is no run {}", set.run);
  }
  if (repeated && set.run < state.run && !pluck::is_open(set.phase)) {
    return {};
  }
  // Success would be taken to mean that no run is going.
  if (const Range<RunNumber> later{set.run + 1, state.run + 1};
      !later.empty() && (is_open() || state.draining.overlaps(later))) {
    return failure("run {} has ended meanwhile, and run {} is {}", set.run, state.run, name_of(state.phase));
  }
  if (!pluck::is_open(set.phase)) {
    stop();
    return {};
  }
  if (!is_open()) {
    return failure("no run is open");
  }
  if (set.phase != state.phase) {
    change_phase(set.run, set.phase, clock_.now());
  }
  return {};
}

void RunControl::stop() {
  stop(clock_.now());
}

void RunControl::begin_stopping(DetectorTime at) {
  const RunNumber run = log_.state().run;
  search_.end_run(at);
  change_phase(run, RunPhase::stopping, at);
  cut_last_volume(log_.change_state());
  if (restatement_) {
    restate_start();
  }
  dead_time_.end_run(run, at);
}

void RunControl::stop(DetectorTime at) {
  const RunNumber run = log_.state().run;
  if (is_open()) {
    begin_stopping(at);
    if (!unsaved_.contains(run) && dead_time_.is_final(run)) {
      change_phase(run, RunPhase::stopped, at);
    }
  }
}

void RunControl::on_saved(RunNumber run, uint64_t triggers) {
  const auto found = unsaved_.find(run);
  found->second -= triggers;
  if (found->second == 0) {
    unsaved_.erase(found);
    finish_runs();
  }
}

void RunControl::finish_runs() {
  for (const Range<RunNumber> runs : std::vector(log_.state().draining.ranges)) {
    for (RunNumber run = runs.begin; run < runs.end; ++run) {
      if (!unsaved_.contains(run) && dead_time_.is_final(run)) {
        change_phase(run, RunPhase::stopped, clock_.now());
      }
    }
  }
}

void RunControl::change_phase(RunNumber run, RunPhase phase, DetectorTime at) {
  spdlog::info("run {} is {}", run, name_of(phase));
  log_.append({run, at, PhaseChanged{phase}});
  if (phase == RunPhase::stopping) {
    log_.change_state().draining.add({run, run + 1});
  } else {
    log_.change_state().draining.remove({run, run + 1});
  }
  if (run == log_.state().run) {
    log_.change_state().phase = phase;
  }
}

bool RunControl::is_open() const {
  return pluck::is_open(log_.state().phase);
}

Result<> RunControl::carry_out(const Reconfigure& command, bool /*repeated*/) {
  PLUCK_TRY(configuration_.apply(command));
  configuration_.log_prescales(clock_.now());
  search_.take_up(configuration_.in_force());
  next_settings_ = next_settings(context_.config, configuration_);
  return {};
}

Result<> RunControl::carry_out(const NoteSearch& note, bool /*repeated*/) {
  return search_.note(note);
}

Result<> RunControl::carry_out(const Depart& /*depart*/, bool /*repeated*/) {
  PLUCK_CHECK(!"the leader gives this command to Departures");
  return {};
}

Result<> RunControl::carry_out(SetExcluded set, bool /*repeated*/) {
  if (set.links.empty() || set.links.end.value > context_.config.detector.links()) {
    return failure("the detector has links 0 to {}", context_.config.detector.links() - 1);
  }
  if (const RangeSet<LinkId> absent =
          context_.config.detector.links_of(log_.state().uninstalled) & RangeSet<LinkId>{{set.links}};
      !set.excluded && !absent.empty()) {
    return failure(
        "module {} is not installed; add it to detector.installed, and run `pluck apply` and `pluck run "
        "roll`, "
        "which includes its links",
        context_.config.detector.module_of(absent.ranges.front().begin));
  }
  LogState& state = log_.change_state();
  if (set.excluded) {
    state.excluded.add(set.links);
  } else {
    state.excluded.remove(set.links);
  }
  if (state.phase != RunPhase::stopped) {
    log_.append({state.run, clock_.now(), ExclusionsChanged{state.excluded}});
  }
  return {};
}

Result<> RunControl::carry_out(ReleaseRun release, bool /*repeated*/) {
  if (!log_.state().lineage.includes(release.verified_at)) {
    return failure(
        "run {} is not released: the storage folders were emptied or restored while its copies were checked",
        release.run);
  }
  // All of such a run is lost but its packs.
  if (log_.state().skipped.contains(release.run) && !release.last_look.empty()) {
    note_loss_accepted(log_.change_state(), release.run);
    return {};
  }
  if (release.run == RunNumber{0} || release.run > log_.state().run) {
    return failure("there is no run {}", release.run);
  }
  if (!has_stopped(log_.state(), release.run)) {
    return failure("run {} is still open", release.run);
  }
  if (has_open_dump(log_.state(), release.run) || has_open_dump(log_.committed_state(), release.run)) {
    return failure("run {} has a dump that is not saved yet; see `pluck status`", release.run);
  }
  if (!release.archive.empty()) {
    PLUCK_TRY(check_can_archive_whole(log_.state(), release.run, context_.config.archive.is_on()));
  }
  LogState& state = log_.change_state();
  // A release that is only repeated has compared no copies.
  if (!state.released.contains(release.run) || !release.archive.empty()) {
    note_damaged(state, volumes_of(release.run), release.damaged);
  }
  state.released.add({release.run, release.run + 1});
  if (!release.last_look.empty()) {
    note_loss_accepted(state, release.run);
  }
  note_released(state, release.run, !release.archive.empty());
  if (!release.archive.empty()) {
    note_archived(state, release.run, std::move(release.archive));
    note_archived_log(release.log);
  }
  if (release.has_samples) {
    state.archived.add({release.run, release.run + 1});
  }
  return {};
}

Result<> RunControl::carry_out(MarkCleanEnd /*mark*/, bool /*repeated*/) {
  log_.mark_end();
  return {};
}

Result<> RunControl::carry_out(SetRetired set, bool /*repeated*/) {
  const size_t nodes = context_.config.nodes_of(Role::storage).size();
  if (set.storage.value >= nodes) {
    return failure("there is no storage-{}", set.storage);
  }
  std::vector<StorageId> retired = log_.state().retired;
  const bool was_retired = std::erase(retired, set.storage) > 0;
  if (!was_retired && set.beside && !std::ranges::is_permutation(retired, *set.beside)) {
    return failure("another node has been retired or reinstated meanwhile; repeat the command");
  }
  if (set.retired) {
    retired.push_back(set.storage);
  }
  if (retired.size() + 2 > nodes) {
    return failure("that would leave fewer than two storage nodes; add one first");
  }
  LogState& state = log_.change_state();
  state.retired = std::move(retired);
  if (!set.retired || set.is_gone) {
    std::erase(state.drained, set.storage);
  }
  if (set.retired && set.is_gone) {
    state.drained.push_back(set.storage);
  }
  return {};
}

}  // namespace pluck

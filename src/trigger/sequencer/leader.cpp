#include "trigger/sequencer/leader.h"

#include <spdlog/spdlog.h>

#include "format/own_refusals_message.h"
#include "log/damaged_volumes.h"
#include "log/volumes.h"
#include "trigger/commit/logged_arrears.h"
#include "trigger/model/lead_timers.h"

namespace pluck {
namespace {

constexpr Duration review_interval = 5ms;
/// How long a new leader's clients wait for a readout node to tell it the time.
constexpr Duration clock_patience = 250ms;
/// A leader that has been held up for so long that it could have been replaced was no leader meanwhile.
constexpr Duration longest_hold_up = takeover_delay;
/// A leader that etcd has not confirmed for longer than an election takes no longer says that it leads.
constexpr Duration longest_election = 2s;
constexpr Duration longest_unlogged_ripening = 150ms;
/// Decisions and commands wait for committed records, so a step must release more triggers than it lets
/// ripen.
constexpr uint64_t releases_per_ripening = 3;

}  // namespace

Leader::Leader(const TriggerContext& context, Standby::Mandate mandate)
    : context_(context),
      keys_(std::move(mandate.ledger.keys)),
      readouts_(context, mandate.office.silent_readouts),
      run_clock_(
          context.world, mandate.run_clock, [this] { return readouts_.detector_now(); },
          readouts_.modules().readouts()),
      log_(context, run_clock_, mandate.office, mandate.ledger.header, log_hooks()),
      sessions_(context, log_),
      configuration_(context.config, log_, mandate.ledger, mandate.proposes),
      dead_time_(log_, run_clock_, context.config),
      runs_(context, log_, mandate.ledger, run_clock_, configuration_, dead_time_),
      departures_(context, log_, unsaved_),
      drains_(context, log_),
      inbox_(context.world, context.config, budget_,
             {.settings = [this] { return runs_.settings(); },
              .holds = std::bind_front(&Judge::holds, &judge_),
              .on_batch = std::bind_front(&Judge::on_batch, &judge_),
              .on_excess = std::bind_front(&Judge::on_excess, &judge_),
              .on_command = std::bind_front(&Leader::on_command, this),
              .on_malformed = std::bind_front(&Sessions::close, &sessions_)}),
      stages_(context.config, mandate.office.epoch),
      shards_(context, {log_, readouts_, left_packs_, stages_},
              {.on_pieces = std::bind_front(&RecordStage::on_pieces, &records_),
               .on_secured = std::bind_front(&Leader::on_secured, this),
               .on_stored = [this](uint64_t bytes) { volumes_.count_stored(bytes); }}),
      waiting_room_(context.config, readouts_.modules(), std::bind_front(&Leader::on_ripe, this)),
      admission_(context, log_, shards_, needs_, departures_, readouts_.modules()),
      judge_(context, keys_, numbering_, log_, sessions_, throttle_, reprieve_, runs_, admission_,
             readouts_.modules(), budget_,
             {.on_dump = std::bind_front(&Leader::accept_dump, this),
              .on_retry = std::bind_front(&Leader::answer_retry, this),
              .can_plan =
                  [this](DetectorTime end, std::span<const ModuleId> modules) {
                    return waiting_room_.has_room_for(end, modules, {now_, detector_now_});
                  },
              .check_dump = std::bind_front(&DumpStage::check, &dumps_)}),
      inheritance_(std::move(mandate.ledger.unsaved), mandate.ledger.settings.detector,
                   runs_.detector_has_changed(), budget_,
                   {.ripe_at = std::bind_front(&Leader::ripe_at, this),
                    .cohort_of = std::bind_front(&Leader::cohort_of, this),
                    .track = std::bind_front(&Leader::track_inherited, this),
                    .resume = [this](const Rows& rows) { waiting_room_.enter(rows, {now_, detector_now_}); },
                    .give_up = std::bind_front(&RecordStage::give_up, &records_)}),
      records_(context, {shards_, needs_, readouts_, promises_}, log_, runs_, unsaved_, budget_,
               std::move(mandate.ledger.interim)),
      inherited_records_(std::move(mandate.ledger.ungated), records_, sessions_),
      detector_now_(readouts_.detector_now()),
      now_(context.world.now()),
      last_review_(now_),
      counts_(context.config.detector) {
  admission_.inherit(log_.state().last_record_bytes);
}

LogWriter::Hooks Leader::log_hooks() {
  return {.detector_now = [this] { return readouts_.detector_now(); },
          .oldest_unsaved_page = std::bind_front(&Leader::oldest_unsaved_page, this),
          .ungated_pages =
              [this] {
                RangeSet<PageNumber> pages = records_.ungated_pages();
                pages.add(inherited_records_.unread_pages());
                return pages;
              },
          .on_commit = [this](const LogWriter::Commit& commit) { on_commit(commit); },
          .silent_readouts = [this] { return readouts_.silent_nodes(); },
          .unheard_storage = [this] { return storage_out_of_reach(); },
          .arrears = [this] { return readouts_.arrears(); },
          .note_recorded =
              [this](LogState& state) {
                state.recorded = records_.recorded().all().times;
                state.recorded_lags = records_.recorded().lags(readouts_.modules().readouts());
                state.passed = passed_.update(readouts_.modules().readouts(), context_.world.now());
                unlogged_ripening_ = never;
                if (!oldest_unsaved_page()) {
                  state.abandoned = {};
                }
                if (inheritance_.is_tracked()) {
                  wait_lister_.update(state, log_.draft_page(), records_.interim_in(log_.draft_page()));
                }
              }};
}

void Leader::track_inheritance() {
  run_loop([this] { inheritance_.track_more(); });
  if (inheritance_.is_tracked()) {
    runs_.settle_inheritance();
  }
}

RowSet Leader::track_inherited(const Rows& rows, PageNumber page) {
  records_.inherit_interim(track(rows, page));
  return rows.where([this](const TriggerRow& row) { return readouts_.was_any_silent(row.modules); });
}

void Leader::begin_serving() {
  spdlog::info("leading in epoch {}", log_.epoch());
  serving_ = true;
  serving_since_ = last_review_ = now_;
  admission_.review(false);
  reprieve_.review(now_, is_open(log_.state().phase), std::nullopt);
  if (shards_.is_room_short()) {
    left_packs_.ask();
    inheritance_.hurry();
  }
}

bool Leader::on_client_message(Peer peer, const Message& message) {
  if (message.kind == Hello::kind) {
    return dispatch<Hello>(message,
                           [&](const Hello& hello) { sessions_.open(peer, hello, busy_state(false)); });
  }
  return sessions_.is_open(peer) &&
         (dispatch<AskHead>(message, [&](AskHead ask) { runs_.on_ask_head(peer, ask, lost_); }) ||
          inbox_.add(peer, message) || dispatch<OwnRefusals>(message, [&](OwnRefusals own) {
            judge_.on_own_refusals(peer, own.decisions);
          }));
}

void Leader::on_client_lost(Peer peer) {
  sessions_.on_close(peer);
  inbox_.on_close(peer);
  throttle_.on_close(peer);
}

void Leader::on_command(Peer peer, const Command& command) {
  if (!sessions_.is_open(peer)) {
    return;
  }
  numbering_.flush();
  if (const auto* depart = std::get_if<Depart>(&command.action)) {
    departures_.begin(peer, command.tag, *depart);
    return;
  }
  const RangeSet<LinkId> excluded = log_.state().excluded;
  runs_.on_command(peer, command);
  if (std::holds_alternative<Reconfigure>(command.action)) {
    follow_menu();
  }
  if (log_.state().excluded != excluded) {
    ++exclusion_changes_;
    dumps_.follow_inclusions();
  }
}

void Leader::answer_retry(Waiter waiter, const KeyIndex::Entry& known) {
  if (!numbering_.is_flushed(known.trigger)) {
    waiters_.add_retry(known.trigger, waiter);
    return;
  }
  const UnsavedTriggers::Found trigger = unsaved_.find(known.trigger);
  if (!trigger) {
    if (!dumps_.answer_retry(waiter, known.trigger)) {
      const std::optional<bool> lacks_samples =
          known.incomplete == 0 ? has_lost_samples_since(log_.committed_state(), lost_, known.trigger) : true;
      if (lacks_samples) {
        inherited_records_.tell_saved(waiter, known.trigger, !*lacks_samples);
      } else {
        sessions_.tell_unknown(waiter);
      }
    }
    return;
  }
  waiters_.add_retry(known.trigger, waiter);
  if ((trigger.entry->announced - trigger.entry->unkept).contains(trigger.place)) {
    sessions_.tell_accepted(waiter, known.trigger);
  }
}

void Leader::accept_dump(Waiter waiter, const Candidate& candidate) {
  passed_.add_window(candidate.window);
  dumps_.accept(waiter, candidate);
}

void Leader::on_numbered(const Rows& rows, BatchDecisions decisions) {
  const TriggerRow& last = rows.back();
  passed_.add_windows(rows);
  log_.change_state().last_record_bytes =
      context_.config.detector.module_bytes(last.samples) * last.modules.size() + last.decision_bytes;
  track(rows, log_.append(rows, std::move(decisions)));
  waiting_room_.enter(rows, {now_, detector_now_});
}

Cohort Leader::cohort_of(TriggerId trigger) const {
  const VolumeId volume = unarchived_volume_of(log_.state(), trigger).value();
  return {run_of(trigger), exclusion_changes_, number_of(volume)};
}

UnsavedBatch& Leader::track(const Rows& rows, PageNumber page) {
  UnsavedBatch& batch = unsaved_.add(rows, {{page}});
  shards_.claim(batch);
  admission_.add(rows);
  runs_.on_accepted(rows.batch().cohort.run, rows.size());
  counts_.count_accepted(rows);
  return batch;
}

void Leader::on_ripe(const Rows& rows) {
  for (const TriggerRow& row : rows) {
    stages_.count_ready(now_ - row.ripe_at);
  }
  unlogged_ripening_ = std::min(unlogged_ripening_, now_);
  records_.on_ripe(rows);
}

std::optional<PageNumber> Leader::oldest_unsaved_page() {
  return unsaved_.empty() ? inheritance_.first_untracked_page() : unsaved_.first().entry->page;
}

std::optional<TriggerId> Leader::first_not_called_saved(TriggerId from) {
  const std::optional<TriggerId> inherited = inherited_records_.first_from(from);
  const UnsavedTriggers::Found own = unsaved_.after(std::max(from, TriggerId{1}) - 1);
  return own ? std::min(own->id, inherited.value_or(own->id)) : inherited;
}

/// With only one, every pack has a copy that the PackMender can read.
std::vector<StorageId> Leader::storage_out_of_reach() const {
  std::vector<StorageId> nodes = records_.withholds() ? context_.blobs.unheard() : std::vector<StorageId>{};
  return nodes.size() > 1 ? nodes : std::vector<StorageId>{};
}

void Leader::on_commit(const LogWriter::Commit& commit) {
  committed_ = commit.last_accepted;
  if (records_.on_commit(commit.page)) {
    stages_.count_commit(context_.world.now() - commit.since);
  }
}

void Leader::take_reports() {
  shards_.take_reports(budget_);
  records_.pass_on_fetched();
}

void Leader::release(const Rows& rows, RowSet broken) {
  UnsavedBatch* const batch = unsaved_.batch_named(rows.batch().name());
  if (batch == nullptr) {
    inherited_records_.on_passed(rows.front().id, broken.empty());
    return;
  }
  const RowSet incomplete = (batch->incomplete & rows.set()) | broken;
  if (const RowSet kept = incomplete - batch->announced - batch->unkept; !kept.empty()) {
    waiters_.tell_accepted(rows & kept);
  }
  waiters_.tell_saved(rows, rows.set() - incomplete);
  for (const uint32_t place : rows.set()) {
    keys_.mark_saved(rows[place].decision, !incomplete.contains(place));
  }
  shards_.release(*batch, rows.set());
  admission_.remove(rows);
  throttle_.count_saved(rows);
  counts_.count_saved(rows, incomplete, now_);
  budget_.spend((Budget::per_trigger + rows.size() + rows.windows()) / releases_per_ripening);
  unsaved_.erase(*batch, rows.set());
}

void Leader::on_secured(uint32_t shard, NamedRows rows) {
  if (UnsavedBatch* const batch = unsaved_.batch_named(rows.batch)) {
    batch->unsecured[shard] -= rows.set;
    announce_if_due(*batch);
  }
}

/// `accepted` is a promise to keep the samples, so it waits for the claim as well as for the commit. A
/// trigger whose record has gaps and awaits its commit gets it with `saved`, if its samples were kept.
void Leader::announce_if_due(UnsavedBatch& batch) {
  announced_ = std::min(announced_, promises_.last_acceptable());
  const RowSet due = batch.rows.through(announced_) - batch.unsecured.any() - batch.incomplete -
                     batch.unkept - batch.announced;
  if (!due.empty()) {
    batch.announced |= due;
    waiters_.tell_accepted(batch.rows & due);
  }
}

void Leader::announce_committed() {
  const TriggerId last = std::min(committed_, promises_.last_acceptable());
  while (announced_ < last && !budget_.is_spent()) {
    UnsavedBatch* const next = unsaved_.after(announced_).entry;
    announced_ = next == nullptr ? last : std::min(next->rows.back().id, last);
    if (next != nullptr) {
      budget_.spend(next->rows.size());
      announce_if_due(*next);
    }
  }
}

Instant Leader::step() {
  now_ = context_.world.now();
  detector_now_ = readouts_.detector_now();
  has_more_to_do_ = false;
  if (shards_.is_any_hung()) {
    return now_ + review_interval;
  }
  if (!inheritance_.is_tracked()) {
    track_inheritance();
    shards_.send_orders(records_.recorded());
  }
  if (!inheritance_.is_tracked() || !log_.is_open()) {
    const Instant due = log_.step();
    return has_more_to_do_ ? now_ : due;
  }
  if (!serving_) {
    begin_serving();
  }
  records_.begin_step();
  run_loop([this] { take_reports(); });
  run_loop([this] { records_.pass_on_saved(std::bind_front(&Leader::release, this)); });
  run_loop([this] { announce_committed(); });
  run_loop([this] { records_.narrow_claims(); });
  Instant due = readouts_.step(log_.state().excluded, log_.can_commit(), needs_.windows());
  detector_now_ = readouts_.detector_now();  // It may have jumped, and the modules' leads with it.
  if (readouts_.take_reuse()) {
    shards_.forget_all();
  }

  set_run_clock();
  // In the step that finds them, since the run may have stopped by the next review.
  wrong_clock_log_.update(readouts_.modules().wrong_clocks(), now_, detector_now_);
  if (now_ >= last_review_ + review_interval) {
    review();
  }
  due = std::min(due, feed_shards());
  due = std::min(due, exchange_with_shards());
  run_loop([&] { due = std::min(due, records_.end_step()); });
  runs_.step(first_not_called_saved({}));
  if (can_judge()) {
    due = std::min(due, volumes_.step());
  }
  if (run_clock_.is_set()) {
    due = std::min(due, dumps_.step(now_));
  }
  if (!unsaved_.empty() || !log_.state().dumps.open.empty()) {
    promises_.step(now_);
  }
  write_offs_.step(now_);
  departures_.step(records_.parked());
  due = std::min(due, drains_.step());
  due = std::min(due, records_.complete_page());
  due = std::min(due, log_.step());
  due = std::min(due, sessions_.step());
  return has_more_to_do_ ? now_ : due;
}

void Leader::run_loop(absl::FunctionRef<void()> loop) {
  budget_ = Budget();
  loop();
  has_more_to_do_ = has_more_to_do_ || budget_.is_spent();
}

/// Whenever the shards have room, new decisions and commands get a turn, and so do the triggers that have
/// ripened. These get several times as much, so their queue shrinks however many new ones come.
Instant Leader::feed_shards() {
  const bool has_room = !shards_.is_full();
  run_loop([this] { take_decisions(); });
  numbering_.flush();
  Instant due = never;
  if (has_room) {
    run_loop([&] { due = waiting_room_.step({now_, detector_now_}, budget_); });
  }
  return due;
}

/// New decisions wait until the work before them is in jobs, where admission sees it.
void Leader::take_decisions() {
  era_search_.step();
  left_packs_.step();
  if (!shards_.is_full() && !left_packs_.is_gathering()) {
    inheritance_.resume_more(now_);
  }
  if (run_clock_.is_set()) {
    inherited_records_.read_more(context_.blobs, budget_);
  }
  if (!inheritance_.is_resumed() || !inherited_records_.is_read()) {
    return;
  }
  has_more_to_do_ = judge_.step(detector_now_) || has_more_to_do_;
  if (can_judge() && !records_.is_behind() && !shards_.is_full()) {
    judge_.judge_reprieved();
    if (inbox_.step()) {
      has_more_to_do_ = true;
    } else {
      shards_.note_intake_clear(now_);
    }
  }
}

/// Whether the takeover is complete.
bool Leader::can_judge() const {
  return inheritance_.is_resumed() && inherited_records_.is_read() && run_clock_.is_set() &&
         !readouts_.awaits_clocks();
}

/// Decisions that have waited for the shards are taken as soon as those have caught up.
Instant Leader::exchange_with_shards() {
  const bool was_full = shards_.is_full();
  const Instant due = shards_.send_orders(records_.recorded());
  run_loop([this] { take_reports(); });
  return was_full && !shards_.is_full() ? now_ : std::min(due, shards_.orders_due());
}

void Leader::set_run_clock() {
  if (!run_clock_.is_set() && (readouts_.knows_time() || now_ >= serving_since_ + clock_patience)) {
    const DetectorTime leaderless_since = log_.state().accounted_until.value();
    run_clock_.set(readouts_.knows_time());
    dead_time_.take_over(leaderless_since);
    configuration_.log_prescales(run_clock_.now());
    follow_menu();
    readouts_.take_over(now_ - (run_clock_.at(now_) - leaderless_since),
                        arrears_from_log(log_.state().behind, run_clock_, context_.config.detector));
  }
}

void Leader::follow_menu() {
  judge_.set_prescales(configuration_.menu().prescales);
  dumps_.keep_room_for(configuration_.menu().dump_length);
}

/// What is found now may have begun just after the last review.
DeadTimeLog::Inhibits Leader::inhibits(Instant reviewed_before) const {
  DeadTimeLog::Inhibits inhibits;
  for (ModuleId module; module.value < context_.config.detector.modules; ++module) {
    if (const std::optional<Outage>& outage = readouts_.modules().outage_of(module)) {
      const bool is_silent = outage->cause == Outage::Cause::readout_silent;
      inhibits[{is_silent ? DeadCause::readout : DeadCause::link, module}] = outage->since;
    }
  }
  if (log_.state().phase != RunPhase::running) {
    // A pause comes before all other causes, but this one also keeps the DeadTimeLog from filling the disks.
    if (log_.state().phase == RunPhase::paused && admission_.busy_everywhere() == DeadCause::storage) {
      inhibits[{DeadCause::storage}] = reviewed_before;
    }
    return inhibits;
  }
  if (now_ - reviewed_before >= longest_hold_up) {
    inhibits[{DeadCause::leaderless}] = reviewed_before;
  }
  if (now_ - log_.confirmed_at() >= longest_hold_up) {
    inhibits[{DeadCause::leaderless}] = std::min(reviewed_before, log_.confirmed_at());
  }
  for (Inhibit& inhibit : admission_.inhibits()) {
    const Instant since =
        inhibit.cause == DeadCause::backlog ? admission_.refusing_since().value_or(never) : never;
    inhibits[std::move(inhibit)] = std::min(since, reviewed_before);
  }
  return inhibits;
}

void Leader::review() {
  const Instant reviewed_before = std::exchange(last_review_, now_);
  const Duration elapsed = now_ - reviewed_before;
  review_intake(reviewed_before);
  // Usually its record's page says that the rings have passed a window.
  if (unlogged_ripening_ <= now_ - longest_unlogged_ripening && !shards_.is_room_short() &&
      log_.state().ending == LogEnding::none && log_.can_commit()) {
    log_.change_state();
  }

  const BusyState busy = busy_state(false);
  const bool is_running = busy.phase == RunPhase::running;
  counts_.count_dead_time(is_running && busy.everywhere ? elapsed : 0ns);
  if (run_clock_.is_set()) {
    dead_time_.update(inhibits(reviewed_before), readouts_.modules(), now_);
  }
  const BusyState for_modest = busy.everywhere || !busy.modules.empty() ? busy_state(true) : busy;
  sessions_.publish([&](Peer peer) { return std::cref(throttle_.is_modest(peer) ? for_modest : busy); });
}

void Leader::review_intake(Instant reviewed_before) {
  admission_.review(throttle_.is_dead_time());
  // Read last, so that admission has seen no hold-up that the others do not.
  const Instant now = context_.world.now();
  const bool is_held_up =
      !can_judge() || now - std::min(reviewed_before, log_.confirmed_at()) >= longest_hold_up;
  reprieve_.review(now, is_held_up && is_open(log_.state().phase), admission_.stalled_since());
  inbox_.review(now, is_held_up);
  throttle_.review(reprieve_.is_on() ? 0ns : admission_.least_wait(), is_held_up);
}

BusyState Leader::busy_state(bool is_modest) const {
  BusyState busy{detector_now_, log_.state().phase, admission_.busy_everywhere({0, is_modest})};
  for (ModuleId module; module.value < context_.config.detector.modules; ++module) {
    if (admission_.is_busy(module, {0, is_modest})) {
      busy.modules.push_back(module);
    }
  }
  return busy;
}

StageTimes Leader::stage_times() const {
  StageTimes times = stages_.times();
  times.intake = inbox_.stays();
  times.plan = shards_.round_times();
  return times;
}

TriggerStatus Leader::status() const {
  const Config& config = context_.config;
  TriggerStatus status = counts_.status();
  const bool has_etcd = !serving_ || now_ - log_.confirmed_at() < longest_election;
  status.leading = serving_ && has_etcd;
  status.epoch = log_.epoch();
  status.activity = serving_ ? "leading" : "taking over";
  if (!has_etcd) {
    status.activity = "waiting for etcd";
  }
  status.state = log_.told_state();
  status.busy = serving_ ? admission_.busy_everywhere() : std::nullopt;
  if (const std::optional<Range<Instant>>& outage = dead_time_.outage()) {
    status.outage = {outage->begin - now_, outage->end - now_};
  }
  status.refusals = judge_.refusals();
  status.types = judge_.menu().counts();
  admission_.disks().shares().describe(status.types);
  status.slowest = stages_.slowest(now_);
  status.cut_off_readouts = readouts_.cut_off();
  dumps_.describe(status);
  status.failing_readouts = readouts_.failing();
  status.awaited_readouts = write_offs_.status();
  status.backlog_bytes = shards_.backlog_bytes();
  const std::vector<Needs::Extent> extents = needs_.extents();
  for (ModuleId id; id.value < config.detector.modules; ++id) {
    ModuleStatus& module = status.modules[id.value];
    const auto [first, size] = extents[id.value];
    const DetectorTime oldest = first ? config.detector.time_of(*first) : detector_now_;
    module.margin = config.buffer - std::max(0ns, detector_now_ - oldest);
    module.hold_used = admission_.hold_used(id, size);
    module.busy = admission_.is_busy(id);
    module.reachable = readouts_.modules().is_reachable(id);
    module.stalled = readouts_.modules().outage_of(id).has_value();
  }
  return status;
}

}  // namespace pluck

#include "trigger/sequencer/intake/judge.h"

#include "core/limit.h"
#include "format/own_refusals_message.h"
#include "log/selection.h"
#include "trigger/model/prefetch.h"
#include "trigger/recovery/era_search.h"

namespace pluck {
namespace {

/// Allows for a client whose clock is a little ahead.
constexpr Duration lead_tolerance = 250ms;
constexpr Duration forgetting_interval = 40ms;
/// A few hundred decisions.
constexpr int64_t work_per_turn = Budget::for_a_loop / 16;
constexpr int64_t work_on_old_decisions = Budget::for_a_loop / 16;
constexpr uint64_t judgments_per_acceptance = 4;
constexpr size_t traces_per_work = 8;
/// Only the simulator checks the rows of a batch that is taken whole. After so many times so many of them it
/// also flushes, so that the check knows of all earlier rows.
constexpr Limit rows_between_exact_checks{"rows between exact checks of a whole batch", 1U << 16};

const Refusal& over_its_share() {
  static const Refusal refusal{RefusalReason::busy, "client backlog"};
  return refusal;
}

/// Earlier clients hear `busy` with these words.
const Refusal& not_chosen() {
  static const Refusal refusal{RefusalReason::prescaled, "its type is prescaled, and it was not chosen"};
  return refusal;
}

}  // namespace

Judge::Judge(const TriggerContext& context, KeyIndex& keys, Numbering& numbering, LogWriter& log,
             Sessions& sessions, Throttle& throttle, Reprieve& reprieve, const RunControl& runs,
             Admission& admission, const ModuleWatch& modules, Budget& budget, Hooks hooks)
    : world_(context.world),
      config_(context.config),
      keys_(keys),
      numbering_(numbering),
      log_(log),
      sessions_(sessions),
      throttle_(throttle),
      reprieve_(reprieve),
      runs_(runs),
      admission_(admission),
      modules_(modules),
      budget_(budget),
      hooks_(std::move(hooks)),
      whole_log_(whole_log_of(context, log.committed_state())),
      old_decisions_(world_, whole_log_, keys, budget,
                     {.judge = std::bind_front(&Judge::on_old_decision, this),
                      .on_unreadable_head = [this] { log_.change_state(); },
                      .on_no_room = [this](Peer session) { sessions_.close(session); }}),
      all_modules_(sequential_modules(config_.detector.modules, config_.detector, 0)) {}

bool Judge::step(DetectorTime now) {
  now_ = now;
  std::erase_if(awaiting_room_, [this](const auto& entry) { return !sessions_.is_open(entry.first); });
  const Budget others = std::exchange(budget_, Budget(work_on_old_decisions));
  old_decisions_.finish_searches_if_ready(world_.now());
  if (!old_decisions_.is_searching() && std::chrono::abs(now - forgot_at_) >= forgetting_interval) {
    forgot_at_ = now;
    keys_.forget(now, key_retention(config_));
  }
  old_decisions_.start_searches_if_needed(log_.head().value(), world_.now());
  return std::exchange(budget_, others).is_spent();
}

void Judge::set_prescales(const std::vector<TypePrescale>& prescales) {
  if (menu_.set_prescales(prescales)) {
    prescales_page_ = log_.after_commit().page;
  }
}

void Judge::judge_reprieved() {
  reprieve_.judge_again(budget_, [this](Waiter waiter, ByteView decision, bool is_last_chance) {
    budget_.spend(1);
    if (!sessions_.is_open(waiter.session)) {
      return true;
    }
    Candidate candidate = read_again(decision);
    candidate.is_modest = throttle_.is_modest(waiter.session);
    const bool is_done = judge(waiter, candidate, is_last_chance ? Turn::last_chance : Turn::reprieved);
    pass_on_refusals();
    return is_done;
  });
}

bool Judge::holds(Peer peer) const {
  const auto awaiting = awaiting_room_.find(peer);
  return old_decisions_.has_enough_of(peer) ||
         (awaiting != awaiting_room_.end() && admission_.awaits_room(awaiting->second));
}

void Judge::on_batch(const SharedBatch& batch, std::span<Inbox::Offer> offers) {
  const std::optional<TimeRange> timely = times_for_whole(*batch);
  const uint64_t before = last_number();
  lines_.clear();
  for (const std::string& type : batch->type_names) {
    lines_.push_back(&menu_.line_of(type));
  }
  for (Inbox::Offer& offer : offers) {
    offer.work = budget_.left();
    offer.part.begin = judge_part(*batch, offer, timely);
    offer.work -= budget_.left();
  }
  if (timely) {
    note_numbered(*batch->sums, last_number() - before);
  }
}

/// The terms stand for those of reason_to_refuse() and may_be_from_lost_tail().
std::optional<TimeRange> Judge::times_for_whole(const Batch& batch) {
  const LogState& state = log_.state();
  if (!batch.sums || state.phase != RunPhase::running || last_number() + batch.size() > max_trigger_number ||
      !modules_.clocks_of(all_modules_, now_).empty()) {
    return std::nullopt;
  }
  const Cohort cohort = numbering_.cohort();
  if (numbering_.unflushed() == 0 || !admission_.surely_takes(unflushed_ + *batch.sums, cohort, now_)) {
    if (!admission_.surely_takes(*batch.sums, cohort, now_)) {
      return std::nullopt;
    }
    if (numbering_.unflushed() > 0) {
      numbering_.flush();
      return times_for_whole(batch);
    }
  }
  return TimeRange{std::max(admission_.reach(now_), state.salvaged_at.value_or(DetectorTime{})),
                   now_ + max_lead + lead_tolerance};
}

bool Judge::take(const Batch& batch, uint32_t row, Peer session) {
  const TimeRange window = batch.windows[row];
  if ((window.end > now_ && !hooks_.can_plan(window.end, {})) ||
      !keys_.add_if_surely_new(batch.ids[row], numbering_.next(), batch.fingerprints[row])) {
    return false;
  }
  if (Limit::shrink != nullptr) [[unlikely]] {
    check_taken(batch, row);
  }
  budget_.spend_on_trigger(batch.count_modules_of(row));
  ++line_of(batch, row).counts.accepted;
  numbering_.add(batch, row, session, false);
  return true;
}

/// Until a session's late backlog has gone, its credit lets it send nothing new. So that has to be quick.
bool Judge::refuse_as_late(const Batch& batch, uint32_t row, Peer session) {
  if (batch.traits[row].share > 0 || !refuse_if_new(batch, row, session, over_its_share())) {
    return false;
  }
  ++too_many_;
  return true;
}

bool Judge::refuse_if_new(const Batch& batch, uint32_t row, Peer session, const Refusal& refusal) {
  const DecisionId& id = batch.ids[row];
  if (!keys_.is_surely_new(id.t, trace_of(id.hash))) {
    return false;
  }
  budget_.spend(1);
  refuse({session, batch.tags[row]}, line_of(batch, row), refusal);
  return true;
}

void Judge::check_taken(const Batch& batch, uint32_t row) {
  Candidate candidate = row_of(batch, row);
  select_in_turn(candidate);
  PLUCK_CHECK(hooks_.can_plan(candidate.window.end, candidate.modules));
  if (++checked_rows_ % (rows_between_exact_checks() * rows_between_exact_checks()) == 0) {
    numbering_.flush();
  }
  const auto is_acceptable = [&] {
    const std::optional<Refusal> refusal = reason_to_refuse(candidate, false);
    // The flush may have used up the time for planning, which each row is asked about anyway.
    return (!refusal || *refusal == over_its_share()) && !may_be_from_lost_tail(candidate, std::nullopt) &&
           !admission_.awaits_room(admission_.bytes_of(candidate));
  };
  if (!is_acceptable()) {
    admission_.count_exactly();
    PLUCK_CHECK(is_acceptable());
  }
}

void Judge::note_numbered(const Sums& sums, uint64_t triggers) {
  unflushed_ = numbering_.unflushed() <= triggers ? sums : triggers > 0 ? unflushed_ + sums : unflushed_;
}

uint32_t Judge::judge_part(const Batch& batch, const Inbox::Offer& offer, std::optional<TimeRange> timely) {
  const auto [peer, first, end] = offer.part;
  const bool has_waited = !awaiting_room_.empty() && awaiting_room_.erase(peer) > 0;
  if (!sessions_.is_open(peer)) {
    sessions_.close(peer);
    return end;
  }
  Throttle::Account& account = throttle_.account_of(peer);
  is_late_ = throttle_.is_late(account, offer.backlog);
  too_many_ = 0;
  const int64_t last_unit = std::max<int64_t>(0, budget_.left() - work_per_turn);
  // The rows beyond the part are those of the next sessions, whose turns are likely to follow.
  const auto prefetch_key = [&](uint32_t row) { keys_.prefetch(batch.ids[std::min(row, batch.size() - 1)]); };
  for (uint32_t row = first; row < std::min<uint32_t>(end, first + prefetch_distance); ++row) {
    prefetch_key(row);
  }
  // `too_late` would blame the sender for the leader's backlog.
  const auto has_aged_in_queue = [&](uint32_t row) {
    const DetectorTime oldest = now_ - config_.buffer;
    return offer.backlog.delay > config_.max_wait / 4 && batch.traits[row].validity == Validity::valid &&
           !batch.traits[row].is_dump &&
           TimeRange{oldest - offer.backlog.delay, oldest + 1ns}.contains(batch.windows[row].end) &&
           !refusal_by_phase() && !log_.state().salvaged_at;
  };
  uint32_t row = first;
  for (; row < end && (row == first || budget_.left() > last_unit); ++row) {
    prefetch_key(row + prefetch_distance);
    const Batch::Traits& traits = batch.traits[row];
    const bool is_chosen = line_of(batch, row).takes(batch.ids[row]);
    const bool is_modest =
        row == first && has_waited
            ? throttle_.is_modest(peer)
            : account.count(traits, batch.samples[row], is_chosen ? batch.count_modules_of(row) : 0);
    const bool is_plain = timely && traits.validity == Validity::valid &&
                          lies_within(batch.windows[row], *timely) &&
                          !(is_modest && admission_.is_any_behind());
    if (is_plain && (!is_chosen ? refuse_if_new(batch, row, peer, not_chosen())
                     : is_late_ ? refuse_as_late(batch, row, peer)
                                : take(batch, row, peer))) {
      continue;
    }
    if (!is_plain && is_chosen && has_aged_in_queue(row) &&
        refuse_if_new(batch, row, peer, over_its_share())) {
      too_many_ += traits.share == 0 ? 1 : 0;
      continue;
    }
    Candidate candidate = row_of(batch, row);
    candidate.is_modest = is_modest;
    if (!judge({peer, batch.tags[row]}, candidate, Turn::first, {&batch, row})) {
      awaiting_room_[peer] = admission_.bytes_of(candidate);
      break;
    }
  }
  pass_on_refusals();
  throttle_.count_late(account, too_many_);
  is_late_ = false;
  if (!sessions_.expect_answers(peer, row - first)) {
    sessions_.close(peer);
  }
  return row;
}

/// A decision whose time is far from the present may deserve another refusal than `busy`, so it is asked for
/// too. So are all that a client has cut short by a credit that has been lifted since.
void Judge::on_excess(Peer peer, const Excess& excess) {
  const TimeRange present{now_ - config_.buffer,
                          now_ + max_lead - std::clamp(excess.longest_after, 0ns, max_lead)};
  Throttle::Account& account = throttle_.account_of(peer);
  Resubmit resubmit{excess.tag};
  for (uint32_t place = 0; const auto [t, trace] : excess.traces) {
    if (!account.has_credit() || !present.contains(t) || precedes_salvage(t) ||
        !keys_.is_surely_new(t, trace)) {
      resubmit.places.push_back(place);
    }
    ++place;
  }
  budget_.spend(excess.traces.size() / traces_per_work);
  const size_t refused = excess.traces.size() - resubmit.places.size();
  if (excess.traces.size() > max_submit_decisions || !sessions_.expect_answers(peer, refused > 0 ? 1 : 0)) {
    sessions_.close(peer);
    return;
  }
  if (!resubmit.places.empty()) {
    world_.send(peer, resubmit);
  }
  const std::optional<Refusal> by_phase = refusal_by_phase();
  throttle_.count_excess(account, by_phase ? 0 : refused);
  if (refused > 0) {
    menu_.others().counts.refused += refused;
    send_refusal(peer, std::span(&excess.tag, 1), by_phase.value_or(over_its_share()), refused);
  }
}

Candidate Judge::read_again(ByteView decision) {
  Decoder decoder(decision);
  ModuleSelection selection(*runs_.settings());
  Candidate candidate = read_row(decoder, selection, config_).value();
  budget_.spend(decision.size() / Budget::decoded_bytes_per_unit);
  return candidate;
}

void Judge::on_old_decision(Waiter waiter, ByteView decision, bool may_be_lost) {
  if (sessions_.is_open(waiter.session)) {
    Candidate candidate = read_again(decision);
    if (may_be_lost && keys_.find(candidate.id) == nullptr) {
      sessions_.tell_unknown(waiter);
      return;
    }
    judge(waiter, candidate, Turn::searched);
    pass_on_refusals();
  }
}

void Judge::select_in_turn(Candidate& candidate) const {
  if (candidate.sequential > 0) {
    candidate.modules = sequential_modules(candidate.sequential, config_.detector, numbering_.cursor(),
                                           log_.state().uninstalled);
  }
}

/// Triggers that are not flushed only take room, so they cannot turn a refusal into an acceptance.
bool Judge::judge(Waiter waiter, Candidate& candidate, Turn turn, Origin origin) {
  if (candidate.validity == Validity::malformed) {
    refuse(waiter, line_of(candidate), {RefusalReason::invalid, candidate.problem});
    return true;
  }
  select_in_turn(candidate);
  budget_.spend((Budget::per_trigger + candidate.modules.size()) / judgments_per_acceptance);
  const KeyIndex::Entry* known = keys_.find(candidate.id);
  // A conflict waits for the commit of the page that has the other decision.
  if (candidate.is_dump || (known != nullptr && !known->matches(candidate.fingerprint))) {
    numbering_.flush();
  }
  if (known != nullptr && known->matches(candidate.fingerprint)) {
    hooks_.on_retry(waiter, *known);
  } else if (known == nullptr && turn != Turn::searched && !keys_.rules_out(candidate.id)) {
    if (!old_decisions_.add(waiter, candidate.id, candidate.encoded)) {
      sessions_.close(waiter.session);
    }
  } else if (const std::optional<Refusal> refusal = reason_to_refuse(candidate, known != nullptr);
             known == nullptr && may_be_from_lost_tail(candidate, refusal)) {
    sessions_.tell_unknown(waiter);
  } else if (refusal && refusal->reason == RefusalReason::busy && *refusal != over_its_share()) {
    return on_no_room(waiter, candidate, *refusal, turn);
  } else if (refusal) {
    refuse(waiter, line_of(candidate), *refusal);
  } else if (turn != Turn::searched && !candidate.is_dump &&
             admission_.awaits_room(admission_.bytes_of(candidate))) {
    return turn != Turn::first &&
           on_no_room(waiter, candidate, {RefusalReason::busy, "backlog is full"}, turn);
  } else if (numbering_.unflushed() > 0 &&
             !admission_.surely_follows(unflushed_, candidate, numbering_.cohort())) {
    numbering_.flush();
    return judge(waiter, candidate, turn, origin);
  } else {
    accept(waiter, candidate, origin);
  }
  return true;
}

void Judge::accept(Waiter waiter, const Candidate& candidate, Origin origin) {
  budget_.spend_on_trigger(candidate.modules.size());
  ++line_of(candidate).counts.accepted;
  if (candidate.is_dump) {
    hooks_.on_dump(waiter, candidate);
    return;
  }
  keys_.add(candidate.id, numbering_.next(), candidate.fingerprint);
  const bool overtakes = admission_.overtakes(candidate);
  if (origin.batch != nullptr) {
    numbering_.add(*origin.batch, origin.row, waiter.session, overtakes);
  } else {
    numbering_.add(waiter, candidate, overtakes);
  }
  note_numbered(sums_of(candidate), 1);
}

bool Judge::on_no_room(Waiter waiter, const Candidate& candidate, const Refusal& refusal, Turn turn) {
  if (turn == Turn::reprieved) {
    return false;
  }
  const auto samples_last = [&] {
    return candidate.window.begin + config_.buffer - modules_.clocks_of(candidate.modules, now_).end;
  };
  if (turn != Turn::first || !reprieve_.is_on() ||
      !reprieve_.put_aside(waiter, candidate.encoded, samples_last())) {
    refuse(waiter, line_of(candidate), refusal);
  }
  return true;
}

/// In their order of precedence.
std::optional<Refusal> Judge::reason_to_refuse(const Candidate& candidate, bool conflicts) {
  if (candidate.validity != Validity::valid) {
    return Refusal{RefusalReason::invalid, candidate.problem};
  }
  // A window needs one clock, of those that it could be meant for, by which it is neither too early nor too
  // late. If it falls between two of them, detector time says which it is.
  const Duration lead = candidate.is_dump ? max_dump_lead : max_lead;
  const DetectorTime earliest = candidate.window.end - lead - lead_tolerance;
  const DetectorTime clock = modules_.slowest_at(earliest, candidate.modules, now_);
  if (clock < earliest || (now_ < earliest && candidate.window.end <= clock - config_.buffer)) {
    return Refusal{RefusalReason::invalid,
                   fmt::format("t, after: the window ends more than {:g} s from now", seconds(lead))};
  }
  if (conflicts) {
    return Refusal{RefusalReason::conflict,
                   "this key and time were accepted with another window, type or selector"};
  }
  if (std::optional<Refusal> refusal = refusal_by_phase()) {
    return refusal;
  }
  if (candidate.is_dump) {
    return hooks_.check_dump(candidate, clock);
  }
  if (!line_of(candidate).takes(candidate.id)) {
    return not_chosen();
  }
  std::optional<Refusal> refusal = admission_.check(candidate, clock);
  const bool lacks_time =
      is_late_ || (!candidate.is_modest && !hooks_.can_plan(candidate.window.end, candidate.modules));
  if (!refusal && lacks_time && !admission_.has_own_room(candidate.share)) {
    ++too_many_;
    return over_its_share();
  }
  return refusal;
}

std::optional<Refusal> Judge::refusal_by_phase() const {
  const LogState& state = log_.state();
  if (state.phase == RunPhase::paused) {
    return Refusal{RefusalReason::paused, "the run is paused"};
  }
  if (state.phase != RunPhase::running || last_number() == max_trigger_number) {
    return Refusal{RefusalReason::no_run, "no run is taking triggers"};
  }
  return std::nullopt;
}

bool Judge::precedes_salvage(DetectorTime t) const {
  return log_.state().salvaged_at && t < *log_.state().salvaged_at;
}

/// The tail may have had decisions up to `max_lead` beyond the salvage. Those are the times of the next run's
/// first triggers, so they are doubted only once they are too late. Nor is a trigger turned away whose clock
/// has yet to reach the salvage, as after a step back.
bool Judge::may_be_from_lost_tail(const Candidate& candidate, const std::optional<Refusal>& refusal) const {
  if (!log_.state().salvaged_at || (refusal && refusal->reason == RefusalReason::invalid)) {
    return false;
  }
  if (precedes_salvage(candidate.id.t)) {
    return refusal || !precedes_salvage(modules_.clocks_of(candidate.modules, now_).begin);
  }
  const bool is_too_late =
      refusal && (refusal->reason == RefusalReason::too_late ||
                  (*refusal == not_chosen() && candidate.window.end <= now_ - config_.buffer));
  return is_too_late && precedes_salvage(candidate.id.t - max_lead - lead_tolerance);
}

/// Under overload most decisions get the same refusal, and passing those on together leaves the thread to the
/// others.
void Judge::refuse(Waiter waiter, Menu::Line& line, const Refusal& refusal) {
  ++(refusal.reason == RefusalReason::prescaled ? line.counts.prescaled : line.counts.refused);
  if (refused_.tags.empty() || refused_.refusal != refusal) {
    pass_on_refusals();
    refused_.session = waiter.session;
    refused_.refusal = refusal;
  }
  refused_.tags.push_back(waiter.tag);
}

void Judge::on_own_refusals(Peer peer, uint32_t decisions) {
  if (!sessions_.expect_answers(peer, 1)) {
    sessions_.close(peer);
    return;
  }
  menu_.others().counts.refused += decisions;
  send_refusal(peer, {&OwnRefusals::tag, 1},
               {RefusalReason::invalid, "the client itself found it malformed, and has told its source why"},
               decisions);
}

void Judge::pass_on_refusals() {
  auto& [peer, refusal, tags] = refused_;
  if (!tags.empty()) {
    send_refusal(peer, tags, refusal, tags.size());
    tags.clear();
  }
}

void Judge::send_refusal(Peer peer, std::span<const uint64_t> tags, const Refusal& refusal,
                         size_t decisions) {
  if (refusal.reason == RefusalReason::prescaled) {
    sessions_.refuse(peer, tags, refusal, {prescales_page_, log_.after_confirmation().beat});
    return;
  }
  if (log_.state().phase != RunPhase::stopped) {
    log_.count_refusals(decisions);
  }
  RefusalTally& tally = tallies_[static_cast<size_t>(refusal.reason)];
  tally.decisions += decisions;
  tally.detail = refusal.detail;
  // A conflict rests on another decision's acceptance, which must not be undone after the client has heard.
  const bool rests_on_log = refusal.reason == RefusalReason::conflict;
  sessions_.refuse(peer, tags, refusal, rests_on_log ? log_.after_commit() : log_.after_confirmation());
}

}  // namespace pluck

#include "trigger/commit/log_writer.h"

#include <algorithm>

#include "log/catalog.h"
#include "log/reserve.h"
#include "log/retirement.h"
#include "log/selection.h"
#include "log/spares.h"
#include "log/volumes.h"
#include "trigger/commit/late_witnesses.h"
#include "trigger/commit/logged_arrears.h"
#include "trigger/commit/scribe.h"
#include "trigger/model/dump_hits.h"
#include "trigger/model/lead_timers.h"

namespace pluck {
namespace {

/// An open run writes a page this often even if nothing happens, which dates the start of a leaderless time.
constexpr Duration idle_page_interval = 1s;
/// Pages are spaced already. This only keeps swaps that fail at once from spinning.
constexpr Duration page_swap_interval = 2ms;
constexpr Duration confirming_swap_interval = 5ms;
/// While pages are coming, their swaps confirm the leader, and one in between would only delay them.
constexpr Duration confirming_swap_interval_between_pages = 20ms;
constexpr Duration stalled_after = 1s;
/// A cluster that goes on after a clean end takes it back, before a node that holds it can drop out unseen.
constexpr Duration clean_end_lifetime = 10s;
/// Shorter waits for a page, or for its commit, are not logged.
constexpr Duration notable_wait = 100ms;
constexpr Duration third_copy_patience = 1s;
constexpr Duration longest_sharing_pause = 1min;
constexpr size_t boots_logged = 3;
/// More than a stall has pages before they come only once a second.
constexpr size_t most_slow_commits_in_etcd = 4000;
constexpr size_t page_bytes = 4U << 20;
/// Apart from its decision, modules, packs and gaps.
constexpr size_t entry_bytes = 16;
constexpr size_t gap_bytes = 24;
constexpr size_t max_uncommitted_bytes = 256U << 20;

std::vector<DecisionsWait> as_of(Instant written_at,
                                 std::span<const std::pair<TriggerId, Instant>> arrivals) {
  std::vector<DecisionsWait> waits;
  if (!arrivals.empty() && written_at - arrivals.front().second >= notable_wait) {
    for (const auto& [first, at] : arrivals) {
      waits.push_back({first, written_at - at});
    }
  }
  return waits;
}

/// A dump's entries are made as those of a trigger.
Rows batch_of_one(const TriggerRow& row) {
  TriggerBatchMaker maker;
  maker.add(row);
  return maker.finish({}, false);
}

std::vector<RowGaps> gaps_of(const Rows& one, std::vector<Gap> missing) {
  std::vector<RowGaps> gaps;
  gaps.push_back({one.set().front(), std::move(missing)});
  return gaps;
}

}  // namespace

LogWriter::LogWriter(const TriggerContext& context, const RunClock& run_clock, const Office& office,
                     const PageHeader& head, Hooks hooks)
    : context_(context),
      run_clock_(run_clock),
      hooks_(std::move(hooks)),
      state_(head.state),
      last_accepted_(trigger_id(head.state.run, head.state.counts.accepted)),
      draft_page_(head.number + 1),
      catalog_(office.head ? catalog_after(*office.head, head) : std::vector<CatalogEntry>{}),
      opening_page_(draft_page_),
      stored_page_(head.number),
      written_page_(head.number),
      third_copy_(office, head),
      office_(office),
      committed_page_(head.number),
      committed_state_(head.state),
      started_beat_(office.beat),
      confirmed_beat_(office.beat),
      firmly_retired_(head.firmly_retired) {
  state_.accounted_until = office.served_at.value_or(state_.accounted_until.value_or(head.written_at));
  doubt_earlier_releases(state_);
  state_.version = std::max(state_.version, stored_version);
  if (office.lineage) {
    state_.lineage = committed_state_.lineage = context.notes.complete(*office.lineage).recent();
  }
  if (const std::optional<Bequest>& bequest = office.bequest) {
    state_.excluded = bequest->excluded.value_or(state_.excluded);
    if (!office.head) {
      state_.retired = state_.drained = committed_state_.retired = committed_state_.drained =
          bequest->retired;
    }
  }
  for (const StorageId spare :
       office.head ? new_spares(context.config, head.state) : std::vector<StorageId>{}) {
    for (LogState* state : {&state_, &committed_state_}) {
      state->retired.push_back(spare);
      state->drained.push_back(spare);
    }
  }
  state_.storage_nodes = context.config.nodes_of(Role::storage).size();
  state_.readout = {context.config.buffer, context.config.layout,
                    static_cast<uint32_t>(context.config.nodes_of(Role::readout).size())};
  std::ranges::copy_if(office.slow_commits, std::back_inserter(slow_commits_),
                       [&](const SlowCommit& commit) { return commit.page <= head.number; });
  slowed_runs_ = office.slowed_runs;
  if (office.refusals && office.refusals->run == state_.run) {
    state_.counts.refused = office.refusals->count;
  }
  // The configuration may have dropped retired nodes, and their numbers may be used again.
  std::erase_if(state_.retired, [this](StorageId node) { return node.value >= state_.storage_nodes; });
  std::erase_if(state_.drained,
                [this](StorageId node) { return std::ranges::count(state_.retired, node) == 0; });
  const bool is_cold_start = office.lineage.has_value();
  if (state_.ending != LogEnding::none) {
    clean_end_lapses_at_ = context_.world.now() + (is_cold_start ? 0s : clean_end_lifetime);
  }
  if (state_.reserved_through == RunNumber{0}) {
    state_.reserved_through = reserve_of(state_);
  }
  announce();
}

/// An opening page may yet be passed over (T8), so it gives no orders. Nor does a leader that may have been
/// deposed while it waited for etcd's reply.
void LogWriter::announce() {
  const LogState& state = committed_state_;
  StorageOrders orders{context_.notes.complete(state.lineage),
                       committed_place(),
                       state.released,
                       state.retired,
                       state.run,
                       state.phase != RunPhase::stopped,
                       state.ending != LogEnding::none,
                       {},
                       state.commands.count};
  orders.freed = state.volumes.freed;
  orders.first_page = state.first_page;
  orders.draining = draining_nodes(state);
  orders.deletions_need = state.deletions_need;
  orders.skipped = state.skipped;
  orders.freed_stretches = state.freed_stretches;
  if (committed_page_ > opening_page_ && context_.world.now() < last_swap_ + out_of_touch_after) {
    context_.blobs.announce(std::move(orders));
    context_.notes.offer(state, committed_place());
  } else {
    context_.blobs.follow(orders);
  }
}

std::vector<StorageId> LogWriter::firmly_retired(const LogState& state) const {
  std::vector<StorageId> nodes = state.retired;
  std::erase_if(nodes,
                [this](StorageId node) { return std::ranges::count(committed_state_.retired, node) == 0; });
  return nodes;
}

PageDraft& LogWriter::draft_with_room(size_t bytes) {
  if (draft_bytes_ > 0 && bytes > 0 && draft_bytes_ + bytes > page_bytes) {
    seal();
  }
  draft_bytes_ += bytes;
  if (draft_since_ == never) {
    draft_since_ = context_.world.now();
  }
  return draft_;
}

LogState& LogWriter::change_state() {
  draft_with_room(0);
  return state_;
}

void LogWriter::count_refusals(uint64_t count) {
  if (held_refusals_.run != state_.run) {
    held_refusals_ = {state_.run};
  }
  held_refusals_.count += count;
  new_refusals_ += count;
  state_.counts.refused += count;
}

void LogWriter::settle_refusals(RefusalCount refusals, bool were_told) {
  const auto [run, count] = refusals;
  if (run == state_.run && count > 0) {
    PLUCK_CHECK(held_refusals_.run == run && count <= held_refusals_.count);
    held_refusals_.count -= count;
    state_.counts.refused -= were_told ? 0 : count;
  }
}

PageNumber LogWriter::first_unsettled_page() const {
  RangeSet<PageNumber> ungated = hooks_.ungated_pages();
  ungated.add({witness_.passed() + 1, draft_page_ + 1});
  return std::min(ungated.ranges.front().begin, hooks_.oldest_unsaved_page().value_or(draft_page_));
}

LogState LogWriter::told_state() const {
  LogState told = committed_state_;
  if (told.run == state_.run) {
    told.counts.refused = state_.counts.refused - (held_refusals_.run == told.run ? held_refusals_.count : 0);
  }
  return told;
}

PageNumber LogWriter::append(const Rows& batch, BatchDecisions decisions) {
  return append_accepted({batch, std::move(decisions)});
}

PageNumber LogWriter::append(TriggerId trigger, const Candidate& candidate) {
  const Bytes encoded = Bytes::copy_of(candidate.encoded);
  const uint32_t cursor_then = candidate.sequential > 0
                                   ? cursor_after(SequentialModules{candidate.sequential},
                                                  context_.config.detector, state_.cursor, state_.uninstalled)
                                   : state_.cursor;
  return append_accepted({batch_of_one({.id = trigger,
                                        .modules = candidate.modules,
                                        .window = candidate.window,
                                        .decision = candidate.id}),
                          {{{encoded.view(), state_.cursor}}, {encoded}, encoded.size(), cursor_then},
                          candidate.is_dump});
}

PageNumber LogWriter::append_accepted(PageDraft::Acceptances acceptances) {
  const Rows& rows = acceptances.rows;
  PLUCK_CHECK(rows.size() == acceptances.decisions.entries.size());
  draft_with_room(entry_bytes * rows.size() + acceptances.decisions.bytes + 2 * rows.windows());
  if (const Instant now = context_.world.now();
      arrivals_.empty() || now - arrivals_.back().second >= notable_wait) {
    arrivals_.emplace_back(rows.front().id, now);
  }
  last_accepted_ = rows.back().id;
  state_.counts.accepted += rows.size();
  state_.cursor = acceptances.decisions.cursor_after;
  draft_.add(std::move(acceptances));
  return draft_page_;
}

size_t LogWriter::make_room_for_lists(const PageDraft::Records& records) {
  const RowSet rows = records.rows.set();
  if (draft_.lacks_room_for(rows, *records.uses)) {
    seal();
  }
  size_t bytes = entry_bytes * rows.size();
  for (const PackUse& use : *records.uses) {
    bytes += sizeof(uint32_t) * (use.rows & rows).size();
  }
  for (const RowGaps& gaps : records.gaps) {
    bytes += gap_bytes * std::min(gaps.missing.size(), max_entry_gaps);
  }
  return bytes;
}

PageNumber LogWriter::append(const Rows& rows, SharedUses uses, std::vector<RowGaps> gaps) {
  return append_records({rows, std::move(uses), std::move(gaps), true});
}

PageNumber LogWriter::append_interim(const Rows& rows, SharedUses uses, std::vector<RowGaps> gaps,
                                     const SharedLinks& awaited) {
  return append_records({rows, std::move(uses), std::move(gaps), false, awaited});
}

PageNumber LogWriter::append_records(PageDraft::Records records) {
  if (!records.rows.empty()) {
    draft_with_room(make_room_for_lists(records));
    add(std::move(records));
  }
  return draft_page_;
}

PageNumber LogWriter::append(DumpSaved dump, std::vector<Gap> missing) {
  const TriggerId trigger = dump.accepted.trigger;
  PageDraft& draft = draft_with_room(encode(dump, stored_version).size() + gap_bytes * missing.size());
  draft.add(RunEvent{run_of(trigger), hooks_.detector_now(), std::move(dump)});
  const Rows one = batch_of_one({.id = trigger});
  add({one, std::make_shared<const std::vector<PackUse>>(), gaps_of(one, std::move(missing))}, true);
  return draft_page_;
}

void LogWriter::add(PageDraft::Records records, bool is_dump) {
  uint64_t incomplete = 0;
  for (const auto& [place, missing] : records.gaps) {
    PLUCK_CHECK(records.rows.set().contains(place) && missing.size() <= max_entry_gaps);
    incomplete += missing.empty() ? 0 : 1;
  }
  if (const TriggerId first = records.rows.front().id; records.awaited == nullptr) {
    if (run_of(first) == state_.run) {
      state_.counts.saved += records.rows.size();
      state_.counts.incomplete += incomplete;
    }
    if (!is_dump) {
      first_saved_ = std::min(first, first_saved_.value_or(first));
    }
  }
  draft_bytes_ += sizeof(PackRef) * draft_.add(std::move(records));
}

void LogWriter::append_gap_part(TriggerId trigger, uint32_t number, std::vector<Gap>& gaps) {
  static_assert(gap_bytes * max_entry_gaps > page_bytes && 3 * gap_bytes * max_entry_gaps < max_blob_bytes);
  PLUCK_CHECK(gaps.size() > max_entry_gaps);
  GapPart part{trigger, number, {gaps.end() - max_entry_gaps, gaps.end()}};
  gaps.resize(gaps.size() - max_entry_gaps);
  draft_with_room(gap_bytes * max_entry_gaps).add(RunEvent{run_of(trigger), {}, std::move(part)});
}

/// Readers merge these gaps: sorting millions would take long enough for a standby to take over.
PageNumber LogWriter::append_with_last_part(const Rows& one, uint32_t number, SharedUses uses,
                                            std::vector<Gap> missing) {
  PageDraft::Records record{one, std::move(uses), gaps_of(one, std::move(missing))};
  const size_t bytes = make_room_for_lists(record);
  append_gap_part(one.front().id, number, record.gaps.front().missing);
  draft_bytes_ += bytes;
  add(std::move(record));
  return draft_page_;
}

PageNumber LogWriter::append(RunEvent event) {
  // Dead time piles up while the log stalls. Other events must stay in the page of the change that they
  // report.
  const size_t bytes =
      std::holds_alternative<DeadTime>(event.what) || std::holds_alternative<DeadTimeBegan>(event.what)
          ? sizeof event + max_type_bytes
          : 0;
  draft_with_room(bytes).add(std::move(event));
  return draft_page_;
}

LogWriter::Mark LogWriter::after_confirmation() {
  wanted_beat_ = started_beat_ + 1;
  return {.beat = wanted_beat_};
}

LogWriter::Mark LogWriter::after_commit() {
  return {draft_since_ == never ? draft_page_ - 1 : draft_page_, after_confirmation().beat};
}

Duration LogWriter::delay() const {
  const Instant since = uncommitted_.empty() ? draft_since_ : uncommitted_.front().commit.since;
  return since == never ? 0ns : context_.world.now() - since;
}

bool LogWriter::is_out_of_touch() const {
  return context_.world.now() > confirmed_at_ + out_of_touch_after;
}

bool LogWriter::can_commit() const {
  return !is_out_of_touch() && context_.blobs.can_store(BlobKind::page) && delay() < stalled_after;
}

bool LogWriter::is_on_three_nodes(PageNumber page) const {
  const bool has_only_two = committed_state_.storage_nodes < committed_state_.retired.size() + 3;
  return committed_page_ >= page && (third_page_ >= page || has_only_two);
}

bool LogWriter::prepare_deletion(PageNumber page, Instant since) {
  if (is_on_three_nodes(page)) {
    return true;
  }
  if (committed_page_ < page || context_.world.now() < since + third_copy_patience) {
    return false;
  }
  change_state().deletions_need = {epoch(), draft_page_};
  pages_to_share_.insert(draft_page_);
  sharing_pause_ = third_copy_patience;
  next_sharing_ = context_.world.now() + sharing_pause_;
  return true;
}

/// The leader hears only of its own third copies, and an idle log writes none.
void LogWriter::widen_deletions(Instant now) {
  // Another page would undo a clean end.
  if (!state_.deletions_need || !is_open() || state_.ending != LogEnding::none) {
    return;
  }
  if (is_on_three_nodes(state_.deletions_need->page)) {
    change_state().deletions_need.reset();
  } else if (now >= next_sharing_ && state_.storage_nodes >= context_.blobs.unheard().size() + 3) {
    next_sharing_ = now + sharing_pause_;
    sharing_pause_ = std::min(2 * sharing_pause_, longest_sharing_pause);
    change_state();
    pages_to_share_.insert(draft_page_);
  }
}

void LogWriter::mark_end() {
  const auto is_ending = [](const Sealed& page) { return page.commit.state.ending != LogEnding::none; };
  const bool is_announced =
      committed_state_.ending != LogEnding::none && std::ranges::all_of(uncommitted_, is_ending);
  change_state().ending = is_announced ? LogEnding::clean : LogEnding::announced;
  marked_page_ = draft_page_;
  clean_end_lapses_at_ = context_.world.now() + clean_end_lifetime;
}

bool LogWriter::is_full() const {
  return uncommitted_bytes_ > max_uncommitted_bytes;
}

void LogWriter::seal() {
  const bool goes_on = state_.phase == RunPhase::running || context_.world.now() >= clean_end_lapses_at_;
  if (goes_on && draft_page_ != marked_page_) {
    state_.ending = LogEnding::none;
    clean_end_lapses_at_ = never;
  }
  if (run_clock_.is_set()) {
    state_.accounted_until = run_clock_.now();
    state_.run_clock_lead = run_clock_.lead();
    state_.boots = run_clock_.boots(boots_logged);
    state_.behind = arrears_for_log(hooks_.arrears(), run_clock_);
  }
  hooks_.note_recorded(state_);
  state_.is_in_unwatched_outage = !run_clock_.is_set() && !run_clock_.has_watched_outage();
  state_.unsaved_from = hooks_.oldest_unsaved_page().value_or(draft_page_);
  choose_hits_page(state_, draft_page_);
  const size_t most_bytes = draft_bytes_ + draft_.list_bytes();
  uncommitted_bytes_ += most_bytes;
  uncommitted_.push_back({std::exchange(draft_, draft_.next()),
                          most_bytes,
                          std::exchange(slowed_runs_, {}),
                          {last_accepted_, without_repeated_hits(state_, draft_page_), draft_page_,
                           draft_since_, std::exchange(first_saved_, {})},
                          std::exchange(arrivals_, {}),
                          std::exchange(slow_commits_, {})});
  draft_bytes_ = 0;
  draft_since_ = never;
  ++draft_page_;
}

Instant LogWriter::step() {
  const Instant now = context_.world.now();
  if (const std::vector<Witness> heads = context_.late_witnesses.take_given_up(); !heads.empty()) {
    Lineage& lineage = change_state().lineage;
    give_up_unexplained(lineage, heads);
    lineage = lineage.recent();
  }
  widen_deletions(now);
  const Instant witness_due = tell_witnessed();
  const Instant page_due = write_next_page(now);
  return std::min({witness_due, page_due, swap_if_due(now)});
}

Instant LogWriter::write_next_page(Instant now) {
  if (stored_page_ > written_page_) {
    if (const std::optional<Instant> until = third_copy_.held_until(now)) {
      return *until;
    }
    written_page_ = stored_page_;
  }
  const PageNumber number = written_page_ + 1;
  if (writing_ || (number > opening_page_ && committed_page_ < opening_page_)) {
    return never;
  }
  if (number == draft_page_) {
    const bool has_news =
        draft_since_ != never || number <= opening_page_ + 1 || firmly_retired_ != firmly_retired(state_) ||
        (now >= clean_end_lapses_at_ && !is_out_of_touch()) || context_.blobs.awaits_new_page();
    // On full disks, idle pages would use up the room that a dump, stop and release need.
    if (!has_news &&
        (state_.phase == RunPhase::stopped || context_.blobs.free_bytes_beside_dump() < least_free_bytes)) {
      return never;
    }
    const Instant due = last_write_ + (has_news ? pace_.interval() : idle_page_interval);
    if (now < due) {
      return due;
    }
    draft_with_room(0);
    seal();
  }
  Sealed& sealed = uncommitted_[number - committed_page_ - 1];
  sealed.written_at = now;
  firmly_retired_ = firmly_retired(sealed.commit.state);
  RangeSet<PageNumber> ungated = hooks_.ungated_pages();
  ungated.add({witness_.passed() + 1, number});
  PageHeader header{.format = sealed.commit.state.version,
                    .epoch = epoch(),
                    .number = number,
                    .written_at = hooks_.detector_now(),
                    .state = sealed.commit.state,
                    .firmly_retired = firmly_retired_,
                    .contents = {.events = sealed.slowed_runs},
                    .catalog = std::move(catalog_),
                    .arrivals = as_of(now, sealed.arrivals),
                    .slow_commits = sealed.slow_commits,
                    .ungated = std::move(ungated)};
  PageText text{std::move(header), std::move(sealed.draft), sealed.most_bytes};
  const Duration after_last = std::min(now - std::exchange(last_write_, now), idle_page_interval);
  writing_ = true;
  if (context_.scribe == nullptr) {
    store(encode_page(text), after_last);
  } else {
    context_.scribe->encode(std::move(text), lifetime_.guard([this, after_last](EncodedPage page) {
      store(std::move(page), after_last);
    }));
  }
  return never;
}

void LogWriter::store(EncodedPage page, Duration after_last) {
  const PageHeader& header = page.header;
  const std::vector<Bytes>& parts = page.parts;
  pace_.note_page(parts.back().size(), after_last);
  const uint64_t room = padded_size(total_size(parts));
  sealed_bytes_ += room;
  count_volume_bytes(state_, room);
  const BlobKind kind = header.number == opening_page_ ? BlobKind::opening_page : BlobKind::page;
  const BlobLabel label{.kind = kind, .epoch = epoch(), .page = header.number};
  const auto on_two = [this, header, label, parts](const BlobRef& ref) {
    if (pages_to_share_.erase(header.number) > 0) {
      context_.blobs.share_page(ref, label, parts);
    }
    writing_ = false;
    stored_page_ = header.number;
    third_copy_.on_stored(context_.world.now());
    catalog_ = catalog_after(ref, header);
    uncommitted_[header.number - committed_page_ - 1].ref = ref;
  };
  // The page may never be committed, so it reserves only what follows from the state that is.
  const auto on_third = [this, kind, number = header.number,
                         reserve = reserve_of(committed_state_)](bool stored) {
    third_copy_.on_third(number);
    witness_.on_third_copy(number, stored, committed_state_.retired);
    if (stored && kind == BlobKind::page) {
      state_.reserved_through = std::max(state_.reserved_through, reserve);
      third_page_ = std::max(third_page_, number);
    }
  };
  third_copy_.begin_page(header);
  context_.blobs.put_page(label, parts, page.sum, lifetime_.guard(on_two), lifetime_.guard(on_third));
}

Duration LogWriter::swap_interval() const {
  if (written_page_ > committed_page_) {
    return page_swap_interval;
  }
  if (wanted_beat_ <= confirmed_beat_ && !context_.successor) {
    return idle_swap_interval;
  }
  return writing_ || draft_since_ != never ? confirming_swap_interval_between_pages
                                           : confirming_swap_interval;
}

Instant LogWriter::swap_if_due(Instant now) {
  if (swapping_ || deposed_) {
    return never;
  }
  if (const Instant due = last_swap_ + swap_interval(); now < due) {
    return due;
  }
  Office desired = office_;
  desired.beat = ++started_beat_;
  desired.stalled = !context_.is_fit_to_lead();
  // What is not committed comes again from its clients. After a stall its samples might be gone by then.
  desired.successor = delay() < context_.config.buffer / 2 ? context_.successor : std::nullopt;
  desired.silent_readouts = hooks_.silent_readouts();
  desired.silent_builders =
      desired.silent_readouts.empty() ? RangeSet<uint32_t>{} : context_.builders.silent();
  desired.unheard_storage = hooks_.unheard_storage();
  if (written_page_ > committed_page_) {
    desired.head = uncommitted_[written_page_ - committed_page_ - 1].ref;
    desired.lineage.reset();
    desired.bequest.reset();
  }
  date(desired);
  add_refusals(desired);
  add_slow_commits(desired);
  swapping_ = true;
  last_swap_ = now;
  context_.etcd.swap(
      office_.text(), desired.text(),
      lifetime_.guard([this, desired](const Register::Reply& reply) { on_swap(desired, reply); }));
  return never;
}

const LogState& LogWriter::written_state() const {
  return written_page_ > committed_page_ ? uncommitted_[written_page_ - committed_page_ - 1].commit.state
                                         : committed_state_;
}

/// A refusal is told only after a swap that began later, so the next leader inherits all that were.
void LogWriter::add_refusals(Office& desired) const {
  const LogState& written = written_state();
  if (written.run == state_.run && written.counts.refused != state_.counts.refused) {
    desired.refusals = {state_.run, state_.counts.refused};
  } else if (written.run == state_.run || written_page_ > committed_page_) {
    desired.refusals.reset();
  }
}

/// What is not in the pages that the swap commits may be lost with this leader, dead time too.
void LogWriter::date(Office& desired) const {
  const LogState& written = written_state();
  // A run may begin with a step of the clock, which must not be applied to the run before it.
  if (!run_clock_.is_set() || written.run != state_.run) {
    return;
  }
  desired.run_clock = run_clock_.now();
  const bool is_all_written = draft_since_ == never && written_page_ + 1 == draft_page_;
  if (is_all_written) {
    desired.served_at = desired.run_clock;
  } else if (written_page_ > committed_page_) {
    desired.served_at = written.accounted_until;
  }
}

/// A swap that timed out may still have happened. Then the next one fails, and shows a value of this epoch.
void LogWriter::on_swap(const Office& desired, const Register::Reply& reply) {
  swapping_ = false;
  if (reply.outcome == Register::Reply::Outcome::swapped) {
    adopt(desired);
  } else if (reply.outcome == Register::Reply::Outcome::seen) {
    const std::optional<Office> office = Office::parse(reply.value);
    if (office && office->token == office_.token && office->epoch == office_.epoch) {
      adopt(*office);
    } else {
      deposed_ = true;
    }
  }
}

/// None unless the page has waited long by now. Only pages with triggers count, so the page that tells of one
/// leads to no further page.
RangeSet<RunNumber> LogWriter::runs_slowed_by(const Sealed& page) const {
  const std::optional<TriggerId> saved = page.commit.first_saved;
  if (context_.world.now() - page.written_at < notable_wait || (page.arrivals.empty() && !saved)) {
    return {};
  }
  const TriggerId last = page.commit.last_accepted;
  const TriggerId first =
      std::min(saved.value_or(last), page.arrivals.empty() ? last : page.arrivals.front().first);
  return {{{run_of(first), run_of(last) + 1}}};
}

void LogWriter::note_if_slow(const Sealed& committed) {
  if (const RangeSet<RunNumber> runs = runs_slowed_by(committed); !runs.empty()) {
    draft_with_room(0);
    slow_commits_.push_back({committed.commit.page, context_.world.now() - committed.written_at});
    slowed_runs_.add(runs);
  }
}

/// This leader may die before the page that tells of them is committed.
void LogWriter::add_slow_commits(Office& desired) const {
  desired.slow_commits = slow_commits_;
  desired.slowed_runs = slowed_runs_;
  for (const Sealed& page : uncommitted_) {
    if (page.commit.page > written_page_ && !page.slow_commits.empty()) {
      std::ranges::copy(page.slow_commits, std::back_inserter(desired.slow_commits));
      desired.slowed_runs.add(page.slowed_runs);
    } else if (const auto runs =
                   page.commit.page <= written_page_ ? runs_slowed_by(page) : RangeSet<RunNumber>{};
               !runs.empty()) {
      desired.slow_commits.push_back({page.commit.page, context_.world.now() - page.written_at});
      desired.slowed_runs.add(runs);
    }
  }
  desired.slow_commits.resize(std::min(desired.slow_commits.size(), most_slow_commits_in_etcd));
}

void LogWriter::adopt(const Office& office) {
  const std::optional<BlobRef> old_head = std::exchange(office_, office).head;
  deposed_ = office.successor.has_value();
  confirmed_beat_ = office.beat;
  confirmed_at_ = context_.world.now();
  for (std::optional<BlobRef> reached = old_head; reached != office.head;) {
    PLUCK_CHECK(!uncommitted_.empty());
    Sealed sealed = std::move(uncommitted_.front());
    uncommitted_.pop_front();
    uncommitted_bytes_ -= sealed.most_bytes;
    reached = sealed.ref;
    committed_page_ = sealed.commit.page;
    committed_state_ = sealed.commit.state;
    note_if_slow(sealed);
    witness_.on_commit(committed_place(), sealed.ref.value(), confirmed_at_);
    untold_.push_back(std::move(sealed.commit));
  }
  announce();
  tell_witnessed();
}

Instant LogWriter::tell_witnessed() {
  const Instant due = witness_.step(context_.world.now());
  for (; !untold_.empty() && untold_.front().page <= witness_.passed(); untold_.pop_front()) {
    hooks_.on_commit(untold_.front());
  }
  return due;
}

}  // namespace pluck

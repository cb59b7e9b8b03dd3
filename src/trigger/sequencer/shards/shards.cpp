#include "trigger/sequencer/shards/shards.h"

#include <ranges>

#include "core/limit.h"
#include "trigger/model/prefetch.h"
#include "trigger/shard/shard_seats.h"

namespace pluck {
namespace {

/// A thread is woken no more often. Where there are threads, jobs leave every 10 ms.
constexpr Duration order_interval = 1ms;
constexpr Duration audit_interval = 10ms;
/// A shard that hangs for less than this and ReadoutWatch's `own_pause` makes no node look silent.
constexpr Duration longest_silence = 300ms;
/// What may be on its way to a shard, in the units of a Budget.
constexpr uint64_t most_queued_work = 8 * Budget::for_a_loop;
/// A batch takes no more rows once it has this many, or this many modules in them.
constexpr Limit most_fetch_rows{"rows of a shard's batch", 1024};
constexpr Limit most_fetch_modules{"modules in a shard's batch", 8192};
/// Triggers with so many different terms may take turns, and still fill their batches.
constexpr size_t open_batches = 8;

void replace(const std::vector<ModuleId>& before, const std::vector<ModuleId>& after,
             std::vector<bool>& flags) {
  for (const ModuleId module : before) {
    flags[module.value] = false;
  }
  for (const ModuleId module : after) {
    flags[module.value] = true;
  }
}

}  // namespace

Shards::Shards(const TriggerContext& context, Parts parts, Hooks hooks)
    : context_(context),
      parts_(parts),
      on_secured_(std::move(hooks.on_secured)),
      on_stored_(std::move(hooks.on_stored)),
      layout_(context.seats.layout()),
      groups_(context.config),
      join_(std::move(hooks.on_piece)),
      backlogs_(groups_.size()),
      is_over_share_(context.config.detector.modules),
      is_overfull_(context.config.detector.modules) {
  for (uint32_t shard = 0; shard < layout_.size(); ++shard) {
    lines_.push_back(
        {context.seats[shard], SharingWatch(context.config, context.blobs, groups_, layout_[shard].groups)});
    lines_.back().seat.begin(parts.log.epoch());
    lines_.back().orders.inherited = parts.log.state().passed;
  }
}

Shards::~Shards() {
  for (const Line& line : lines_) {
    line.seat.end();
  }
}

void Shards::claim(Trigger& trigger) {
  numbered_ = trigger.id;
  new_window_ = trigger.window;
  ShardSet shards;
  std::array<uint32_t, most_shards> modules{};
  for (const ModuleId module : trigger.modules) {
    const uint32_t shard = layout_.of(module);
    shards.add(shard);
    ++modules[shard];
    lines_[shard].orders.modules.push_back(module);
  }
  if (shards.empty()) {
    shards.add(0);
  }
  const int64_t length = whole_frames(trigger.samples).size();
  shards.for_each([&](uint32_t shard) {
    Line& line = lines_[shard];
    line.orders.claims.push_back({trigger.id, trigger.samples, modules[shard]});
    line.charged += length * modules[shard];
    line.work += Budget::per_trigger + modules[shard];
  });
  trigger.shards = trigger.unsecured = shards;
}

void Shards::narrow(const Trigger& trigger, const SharedLinks& awaited) {
  trigger.shards.for_each(
      [&](uint32_t shard) { lines_[shard].orders.narrows.emplace_back(trigger.id, awaited); });
}

void Shards::release(const Trigger& trigger) {
  trigger.shards.for_each([&](uint32_t shard) { lines_[shard].orders.releases.push_back(trigger.id); });
}

void Shards::plan(Trigger& trigger, const SharedLinks& only, Instant now) {
  // A pack that was stored earlier may have lost a copy (B2). To fetch its samples again is quickest, but
  // takes room each time. So while room is short it is shared, and the PackMender checks it.
  if (!is_room_short_) {
    forget_doubted();
  }
  const ModuleList narrowed =
      only == nullptr ? ModuleList() : modules_with(*only, trigger.modules, context_.config.detector);
  const std::span<const ModuleId> modules = only == nullptr ? trigger.modules : narrowed;
  const FetchTerms terms{trigger.cohort,
                         std::chrono::floor<HeldTime>(std::clamp<Duration>(now - trigger.ripe_at, 0s, 1h)),
                         only};
  trigger.packs_since = std::min(trigger.packs_since, parts_.left_packs.stored_since());
  PLUCK_CHECK(std::exchange(trigger.unjoined, trigger.shards).empty());
  std::array<FetchBatch*, most_shards> batches{};
  trigger.shards.for_each([&](uint32_t shard) { batches[shard] = &lines_[shard].batch_for(terms); });
  for (const ModuleId module : modules) {
    batches[layout_.of(module)]->modules.push_back(module);
  }
  trigger.shards.for_each([&](uint32_t shard) {
    Line& line = lines_[shard];
    trigger.packs_since = std::min(trigger.packs_since, line.sharing.on_planned(trigger.modules, now));
    batches[shard]->end_row({trigger.id, trigger.samples, static_cast<uint16_t>(modules.size()),
                             trigger.share > 0 || trigger.overtakes});
    line.work += Budget::per_trigger + std::min(modules.size(), layout_[shard].modules.size());
  });
}

FetchBatch& Shards::Line::batch_for(const FetchTerms& terms) {
  for (FetchBatch& batch : orders.fetches | std::views::reverse | std::views::take(open_batches)) {
    if (batch.terms == terms && batch.rows.size() < most_fetch_rows() &&
        batch.modules.size() < most_fetch_modules()) {
      return batch;
    }
  }
  FetchBatch& batch = orders.fetches.emplace_back(terms);
  if (orders.fetches.size() == 1) {
    batch.rows.reserve(last_fetch.first * 5 / 4);
    batch.modules.reserve(last_fetch.second * 5 / 4);
  }
  return batch;
}

void Shards::note_behind(const RangeSet<LinkId>& links) {
  const Geometry& detector = context_.config.detector;
  for (ModuleId module; module.value < detector.modules; ++module) {
    lines_[layout_.of(module)].orders.behind.add(RangeSet<LinkId>{{detector.links_of(module)}} & links);
  }
}

void Shards::forget_all(bool is_for_doubt) {
  for (Line& line : lines_) {
    line.orders.terms.forget = line.sharing.take_all(is_for_doubt, context_.world.now());
  }
  parts_.left_packs.forget();
}

void Shards::forget_doubted() {
  if (context_.blobs.last_doubt() >= parts_.left_packs.stored_since()) {
    forget_all(true);
  }
  for (Line& line : lines_) {
    if (line.sharing.has_news()) {
      line.orders.terms.forget.add(line.sharing.take_doubted(context_.world.now()));
    }
  }
}

void Shards::note_refused(const ModuleList& modules, SampleRange samples) {
  for (const ModuleId module : modules) {
    if (is_over_share(module)) {
      std::vector<int64_t>& refused = lines_[layout_.of(module)].orders.terms.refused_samples;
      refused.resize(is_over_share_.size());
      refused[module.value] += samples.size();
    }
  }
}

void Shards::waive_shares(bool is_waived) {
  for (Line& line : lines_) {
    line.orders.terms.waives_shares = is_waived;
  }
}

/// The shards take turns, so that one's backlog delays no other's records for long.
void Shards::take_reports(Budget& budget) {
  for (size_t idle = 0; idle < lines_.size() && !budget.is_spent();) {
    last_taken_ = (last_taken_ + 1) % lines_.size();
    if (std::optional<ShardReport> report = lines_[last_taken_].seat.take_report()) {
      take(last_taken_, *report, budget);
      idle = 0;
    } else {
      ++idle;
    }
  }
}

void Shards::take(uint32_t shard, ShardReport& report, Budget& budget) {
  Line& line = lines_[shard];
  budget.spend(report.answers.size() + report.secured.size() + report.jobs.size());
  for (ReadoutAnswer& answer : report.answers) {
    parts_.readouts.on_answer(std::move(answer));
  }
  for (const TriggerId id : report.secured) {
    __builtin_prefetch(parts_.unsaved.find(id));
  }
  for (const TriggerId id : report.secured) {
    if (Trigger* trigger = parts_.unsaved.find(id)) {
      trigger->unsecured.remove(shard);
      on_secured_(*trigger);
    }
  }
  if (report.asks_rank) {
    confirm_rank(line);
  }
  for (const FinishedJob& job : report.jobs) {
    parts_.stages.count_relieved(job.relieved);
    parts_.stages.count_batch(job.group, job.created, job.sent, job.reported, job.parts);
  }
  if (report.bytes_fetched > 0) {
    parts_.log.change_state().counts.bytes_fetched += report.bytes_fetched;
  }
  if (report.room_taken > 0) {
    on_stored_(report.room_taken);
  }
  line.sharing.on_report(report);
  for (size_t place = 0; place < report.backlogs.size(); ++place) {
    backlogs_[layout_[shard].groups[place]] = report.backlogs[place];
  }
  take(shard, report.records, budget);
  line.work_done = report.work;
  line.is_full = report.is_full;
  if (std::exchange(line.audit_silence, {}).waiting() && !report.audit) {
    line.audit_silence.expect_answer(context_.world.now());
  }
  if (report.audit) {
    take(line, std::move(*report.audit));
  }
}

/// The pieces come from another core, and their triggers and slots have left the cache.
void Shards::take(uint32_t shard, PieceBatch& batch, Budget& budget) {
  for (const PackList& list : batch.lists) {
    prefetch(list.get());
  }
  std::vector<boost::intrusive_ptr<HeldList>> lists;
  lists.reserve(batch.lists.size());
  for (PackList& list : batch.lists) {
    lists.push_back(hold(std::move(list)));
  }
  std::span pieces = batch.pieces;
  auto prefix = batch.prefixes.begin();
  auto lack = batch.lacks.begin();
  std::array<Trigger*, 4 * prefetch_distance> triggers{};
  while (!pieces.empty()) {
    const size_t count = std::min(pieces.size(), triggers.size());
    for (size_t place = 0; place < count; ++place) {
      triggers[place] = parts_.unsaved.find(pieces[place].id);
      PLUCK_CHECK(triggers[place] != nullptr);
      prefetch(triggers[place]);
    }
    for (const Trigger* trigger : std::span(triggers).first(count)) {
      join_.prefetch_for(*trigger);
    }
    for (size_t place = 0; place < count; ++place) {
      RecordPiece piece{pieces[place].id};
      piece.packs.reserve(pieces[place].prefixes);
      for (const auto end = prefix + pieces[place].prefixes; prefix != end; ++prefix) {
        piece.packs.push_back({lists[prefix->list], prefix->packs});
      }
      if (pieces[place].has_lack) {
        piece.missing = std::move(lack->missing);
        piece.awaited = std::move(lack++->awaited);
      }
      budget.spend_on_trigger(piece.packs.size() + piece.missing.size());
      join_.add(*triggers[place], shard, std::move(piece));
    }
    pieces = pieces.subspan(count);
  }
}

void Shards::take(Line& line, ShardAudit audit) {
  replace(line.audit.over_share, audit.over_share, is_over_share_);
  replace(line.audit.overfull, audit.overfull, is_overfull_);
  line.audit = std::move(audit);
  is_any_overfull_ = std::ranges::any_of(lines_, [](const Line& any) { return !any.audit.overfull.empty(); });
}

/// A read may be out of date, and a swap that fails never is.
void Shards::confirm_rank(Line& line) {
  const std::string no_office = "?";
  context_.etcd.swap(no_office, no_office, lifetime_.guard([this, &line](const Register::Reply& reply) {
    const std::optional<Office> office = Office::parse(reply.value);
    line.orders.is_rank_confirmed =
        office && office->epoch == parts_.log.epoch() && office->holder == context_.self.index;
  }));
}

/// A trigger's jobs must not go by the exclusions from before it, nor a second fetch by the storage nodes
/// that were heard before its doubt.
void Shards::renew_facts(const RecordedTimes& recorded, bool is_review) {
  const LogState& state = parts_.log.state();
  const Instant doubt = context_.blobs.last_doubt();
  if (!is_review && facts_ != nullptr && facts_->log.run == state.run &&
      facts_->log.excluded == state.excluded && doubt_in_facts_ == doubt) {
    return;
  }
  doubt_in_facts_ = doubt;
  ShardFacts facts{
      {.run = state.run, .excluded = state.excluded, .lineage = state.lineage, .cut_short = state.cut_short},
      context_.blobs.unheard(),
      recorded.all(),
      recorded.ends_by_node()};
  facts.recorded.has_triggers =
      state.last_record_bytes > 0 || state.dumps.volumes > 0 || !state.recorded.empty();
  const DetectorTime now = parts_.readouts.detector_now();
  if (const std::optional<TimeRange> window = std::exchange(new_window_, std::nullopt)) {
    window_lead_ = window->begin + window->size() / 2 - now;
  }
  if (is_open(state.phase)) {
    facts.next_windows = now + std::clamp<Duration>(window_lead_, -context_.config.buffer, max_lead);
  }
  facts_ = std::make_shared<const ShardFacts>(std::move(facts));
}

Instant Shards::send_orders(const RecordedTimes& recorded) {
  const Instant now = context_.world.now();
  const std::shared_ptr<const ReadoutReview> review = parts_.readouts.take_review();
  renew_facts(recorded, review != nullptr);
  for (Line& line : lines_) {
    if (review != nullptr || line.orders_due() <= now) {
      line.orders.review = review;
      send(line, now);
    }
  }
  note_lags(now);
  ShardSeat& first = lines_.front().seat;
  return first.is_inline() ? first.step() : never;
}

/// All else can wait for the next review.
Instant Shards::Line::orders_due() const {
  if (orders.claims.empty() && orders.fetches.empty() && orders.releases.empty() && orders.narrows.empty()) {
    return never;
  }
  return seat.is_inline() ? sent_at : sent_at + order_interval;
}

Instant Shards::orders_due() const {
  return std::ranges::min(lines_ | std::views::transform(&Line::orders_due));
}

void Shards::send(Line& line, Instant now) {
  ShardOrders orders = std::exchange(line.orders, {});
  line.orders.claims.reserve(orders.claims.size() * 5 / 4);
  line.orders.modules.reserve(orders.modules.size() * 5 / 4);
  if (!orders.fetches.empty()) {
    line.last_fetch = {orders.fetches.front().rows.size(), orders.fetches.front().modules.size()};
  }
  orders.facts = facts_;
  orders.numbered = numbered_;
  orders.terms.is_room_short = is_room_short_;
  orders.terms.is_intake_behind = intake_clear_at_ < now - audit_interval;
  orders.terms.left_packs = parts_.left_packs.index();
  orders.work = line.work;
  const bool is_out_of_date = orders.review != nullptr || now >= line.audit_asked_at + audit_interval ||
                              line.charged - line.audit.charged > line.audit.size / 2 ||
                              line.work - line.work_done > most_queued_work / 4;
  if (is_out_of_date && !line.audit_silence.waiting()) {
    orders.charged = line.charged;
    line.audit_asked_at = now;
    line.audit_silence.expect_answer(now);
  }
  line.sent_at = now;
  line.seat.send(std::move(orders));
}

bool Shards::is_any_hung() const {
  const Instant now = context_.world.now();
  return std::ranges::any_of(lines_, [now](const Line& line) {
    return !line.seat.is_inline() && !line.seat.has_report() &&
           line.audit_silence.has_lasted(longest_silence, now);
  });
}

bool Shards::Line::is_behind() const {
  return is_full || work - work_done > most_queued_work;
}

bool Shards::is_full() const {
  return std::ranges::all_of(lines_, &Line::is_behind);
}

void Shards::note_lags(Instant now) {
  const bool are_all_behind = is_full();
  for (Line& line : lines_) {
    line.behind_since = line.is_behind() ? std::min(line.behind_since, are_all_behind ? never : now) : never;
  }
}

Duration Shards::lag_of(uint32_t group) const {
  for (uint32_t shard = 0; shard < lines_.size(); ++shard) {
    if (lines_[shard].behind_since != never && std::ranges::binary_search(layout_[shard].groups, group)) {
      return context_.world.now() - lines_[shard].behind_since;
    }
  }
  return 0ns;
}

Shards::SizeBound Shards::size_bound() const {
  SizeBound bound;
  for (const Line& line : lines_) {
    bound.audited += line.audit.size;
    bound.charged_since += line.charged - line.audit.charged;
  }
  return bound;
}

uint64_t Shards::backlog_bytes() const {
  uint64_t bytes = 0;
  for (const ByClass<JobBacklog>& backlogs : backlogs_) {
    for (const JobClass job_class : all_classes) {
      bytes += backlogs[job_class].bytes;
    }
  }
  return bytes;
}

size_t Shards::recent_doubts() const {
  size_t most = 0;
  for (const Line& line : lines_) {
    most = std::max(most, line.sharing.recent_doubts());
  }
  return most;
}

CoarseHistogram Shards::round_times() const {
  CoarseHistogram times;
  for (const Line& line : lines_) {
    times.add(line.audit.round_times);
  }
  return times;
}

std::vector<std::string_view> Shards::reached_by_detour() const {
  std::vector<std::string_view> names;
  for (const Line& line : lines_) {
    for (const uint32_t readout : line.audit.detoured) {
      names.push_back(context_.config.nodes_of(Role::readout)[readout].name);
    }
  }
  return names;
}

}  // namespace pluck

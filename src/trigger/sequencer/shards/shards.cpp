#include "trigger/sequencer/shards/shards.h"

#include <ranges>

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
      hooks_(std::move(hooks)),
      layout_(context.seats.layout()),
      groups_(context.config),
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

void Shards::claim(UnsavedBatch& batch) {
  const Rows& rows = batch.rows;
  numbered_ = rows.back().id;
  new_window_ = rows.back().window;
  std::array<uint64_t, most_shards> windows{};
  std::array<int64_t, most_shards> samples{};
  rows.for_each_window(
      [&](const TriggerRow& row) {
        return std::pair(RowSet::only(rows.place_of(row)), whole_frames(row.samples).size());
      },
      [&](ModuleId module, std::pair<RowSet, int64_t> row) {
        const uint32_t shard = layout_.of(module);
        batch.parts[shard] |= row.first;
        ++windows[shard];
        samples[shard] += row.second;
      });
  batch.parts[0] |= rows.set() - batch.parts.any();
  batch.unsecured = batch.parts;
  for (uint32_t shard = 0; shard < lines_.size(); ++shard) {
    if (const RowSet own = batch.parts[shard]; !own.empty()) {
      Line& line = lines_[shard];
      line.orders.claims.push_back(rows & own);
      line.charged += samples[shard];
      line.work += Budget::per_trigger * own.size() + windows[shard];
    }
  }
}

void Shards::narrow(const UnsavedBatch& batch, RowSet rows, const SharedLinks& awaited) {
  for (uint32_t shard = 0; shard < lines_.size(); ++shard) {
    if (const RowSet own = batch.parts[shard] & rows; !own.empty()) {
      lines_[shard].orders.narrows.emplace_back(NamedRows{batch.rows.batch().name(), own}, awaited);
    }
  }
}

void Shards::release(const UnsavedBatch& batch, RowSet rows) {
  for (uint32_t shard = 0; shard < lines_.size(); ++shard) {
    if (const RowSet own = batch.parts[shard] & rows; !own.empty()) {
      lines_[shard].orders.releases.push_back({batch.rows.batch().name(), own});
    }
  }
}

Instant Shards::plan(const FetchOrder& order, const RowsByShard& parts) {
  // A pack that was stored earlier may have lost a copy (B2). To fetch its samples again is quickest, but
  // takes room each time. So while room is short it is shared, and the PackMender checks it.
  if (!is_room_short_) {
    forget_doubted();
  }
  const Rows& rows = order.rows;
  const size_t modules_per_row = rows.windows() / rows.size();
  Instant packs_since = std::min(order.given_at, parts_.left_packs.stored_since());
  for (uint32_t shard = 0; shard < lines_.size(); ++shard) {
    const RowSet own = parts[shard] & rows.set();
    if (own.empty()) {
      continue;
    }
    Line& line = lines_[shard];
    line.sharing.on_planned(own.size());
    for (const uint32_t place : line.sharing.is_settled() ? RowSet() : own) {
      packs_since = std::min(packs_since, line.sharing.packs_since(rows[place].modules, order.given_at));
    }
    line.orders.fetches.push_back({rows & own, order.number, order.only, order.given_at});
    line.work +=
        own.size() * (Budget::per_trigger + std::min(modules_per_row, layout_[shard].modules.size()));
  }
  return packs_since;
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
  for (const NamedRows rows : report.secured) {
    hooks_.on_secured(shard, rows);
  }
  if (report.asks_rank) {
    confirm_rank(line);
  }
  for (const FinishedJob& job : report.jobs) {
    parts_.stages.count_relieved(job.group, job.sent, job.relieved);
    parts_.stages.count_batch(job.group, job.created, job.sent, job.reported, job.parts, job.lag);
  }
  if (report.bytes_fetched > 0) {
    parts_.log.change_state().counts.bytes_fetched += report.bytes_fetched;
  }
  if (report.room_taken > 0) {
    hooks_.on_stored(report.room_taken);
  }
  line.sharing.on_report(report);
  for (size_t place = 0; place < report.backlogs.size(); ++place) {
    backlogs_[layout_[shard].groups[place]] = report.backlogs[place];
  }
  hooks_.on_pieces(shard, std::move(report.records));
  line.work_done = report.work;
  line.is_full = report.is_full;
  if (std::exchange(line.audit_silence, {}).waiting() && !report.audit) {
    line.audit_silence.expect_answer(context_.world.now());
  }
  if (report.audit) {
    take(line, std::move(*report.audit));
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
  line.orders.fetches.reserve(orders.fetches.size() * 5 / 4);
  line.orders.releases.reserve(orders.releases.size() * 5 / 4);
  orders.facts = facts_;
  orders.numbered = numbered_;
  orders.terms.is_room_short = is_room_short_;
  orders.terms.is_wide_flood = is_wide_flood_;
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

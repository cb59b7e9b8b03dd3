#include "trigger/shard/claims/keeper.h"

#include "trigger/model/keep_turns.h"

namespace pluck {
namespace {

/// The Keeps of one review are for about this many modules, counted once for each of their nodes.
constexpr size_t modules_per_review = 1U << 14;
constexpr size_t most_asked_out_of_turn = 10ms / KeepTurns::least_turn;
/// The frames that may be claimed whole reach this far back, and move on in steps.
constexpr Duration recent_past = 300ms;
constexpr Duration recent_step = 100ms;
constexpr Duration least_buffer_for_recent = 2s;
constexpr size_t few_batches = 256;
/// Most triggers are saved before their nodes' next turn. This is more than a round brings.
constexpr size_t most_released = 1U << 16;

/// No sum of a few such lengths overflows.
constexpr Range<Duration> lengths{-end_of_time.time_since_epoch() / 2, end_of_time.time_since_epoch() / 2};

/// The watches add up these times, and search the lists.
bool is_sensible(const Kept& kept) {
  return TimeRange{DetectorTime{}, end_of_time}.contains(kept.clock) &&
         (!kept.served || (lengths.contains(kept.served->begin) && lengths.contains(kept.served->end))) &&
         std::ranges::is_sorted(kept.modules, {}, &ModuleProgress::module) &&
         std::ranges::is_sorted(kept.links, {}, &LinkProgress::link);
}

/// A board may send any timestamp, and that must not cost its node the answer.
void limit_times(LinkProgress& link) {
  link.lasted = std::clamp(link.lasted, 0ns, lengths.end);
  link.offset = std::clamp(link.offset, lengths.begin, lengths.end);
  link.unreported = std::clamp(link.unreported, lengths.begin, lengths.end);
}

}  // namespace

Keeper::Keeper(World& world, const Config& config, const BuilderWatch& builders, const ShardBlock& block,
               Epoch epoch)
    : world_(world),
      config_(config),
      own_(block.readouts),
      epoch_(epoch),
      claims_(config, block.readouts, epoch),
      routes_(world, config, builders, claims_),
      readouts_(config.nodes_of(Role::readout).size()),
      is_due_(readouts_.size()) {}

void Keeper::take(ShardOrders& orders, Budget& budget) {
  if (orders.inherited) {
    passes().inherit(*orders.inherited);
  }
  for (Rows& rows : orders.claims) {
    budget.spend(Budget::per_trigger * rows.size() + rows.batch().modules.size());
    rows.prefetch();
    claim(std::move(rows));
  }
  claims_.note_numbered(orders.numbered);
  const int64_t windows = claims_.windows();
  for (const auto& [rows, awaited] : orders.narrows) {
    budget.spend(2 * Budget::per_trigger * rows.set.size());
    narrow(rows, awaited);
  }
  for (const NamedRows rows : orders.releases) {
    budget.spend(Budget::per_trigger + rows.set.size());
    release(rows);
  }
  budget.spend(std::max<int64_t>(0, windows - claims_.windows()));
  lags_.note_behind(orders.behind);
  if (orders.is_rank_confirmed) {
    routes_.on_rank_answer(*orders.is_rank_confirmed);
  }
  if (orders.review != nullptr) {
    review(*orders.review, *orders.facts);
  }
}

void Keeper::claim(Rows rows) {
  claims_.claim(rows);
  const auto [name, all] = rows.named();
  const RowSet bare = rows.where([](const TriggerRow& row) { return row.modules.empty(); });
  if (!bare.empty()) {
    without_modules_.push_back({name, bare});
  }
  unsecured_.add(rows, all - bare);
  triggers_ += rows.size();
  PLUCK_CHECK(entries_.emplace(name, Entry{std::move(rows), all}).second);
}

void Keeper::narrow(NamedRows rows, const SharedLinks& awaited) {
  Entry& entry = entries_.at(rows.batch);
  entry.claimed -= claims_.narrow(entry.unsaved & (rows.set & entry.claimed), awaited);
}

void Keeper::release(NamedRows rows) {
  const auto found = entries_.find(rows.batch);
  PLUCK_CHECK(found != entries_.end() && (rows.set - found->second.unsaved.set()).empty());
  Entry& entry = found->second;
  claims_.release(entry.unsaved & (rows.set & entry.claimed));
  triggers_ -= rows.set.size();
  entry.unsaved -= rows.set;
  if (entry.unsaved.empty()) {
    entries_.erase(found);
  }
}

void Keeper::review(const ReadoutReview& review, const ShardFacts& facts) {
  const Instant now = world_.now();
  for (const uint32_t index : own_) {
    const ReadoutReview::Verdict& verdict = review.nodes[index];
    is_due_[index] = is_due_[index] || verdict.is_due;
    readouts_[index].is_out = verdict.is_out || deliveries_.has_given_up(index);
    readouts_[index].is_cut_off = verdict.is_cut_off;
    if (verdict.is_cut_off) {
      deliveries_.forget(index);
    }
    deliveries_.test_path(index, now,
                          [&](const Bytes& payload) { return routes_.send_echo(index, payload); });
    claims_.pass_over(index, verdict.is_silent);
    claims_.note_own_time(index, verdict.lead != 0ns);
    routes_.note_lead(index, verdict.lead);
  }
  routes_.note_recorded(facts.recorded, facts.recorded_ends);
  claims_.expect_windows(facts.next_windows);
  claims_.set_endangered(config_.detector.sample_from(review.detector_now - config_.buffer + review.round));
  claims_.set_recent(recent_frames(review));
  claims_.review(now);
  lags_.review(facts.log.excluded);
  // Triggers wait for these nodes' word.
  if (lags_.awaited().size() <= most_asked_out_of_turn) {
    for (const uint32_t readout : lags_.awaited()) {
      is_due_[readout] = true;
    }
  }
  send_keeps();
  free_spare_memory();
}

/// A node whose buffer is short would take a claim on these for a late one.
SampleRange Keeper::recent_frames(const ReadoutReview& review) const {
  if (config_.buffer < least_buffer_for_recent || !review.knows_time) {
    return {};
  }
  const DetectorTime step = review.detector_now - review.detector_now.time_since_epoch() % recent_step;
  return whole_frames(config_.detector.samples_in({step - recent_past, step + 2 * recent_step}));
}

/// After a long step all nodes are due at once. Those that do not fit this review come first in the next.
void Keeper::send_keeps() {
  size_t modules = 0;
  for (size_t turn = 0; turn < own_.size(); ++turn) {
    const size_t place = (first_polled_ + turn) % own_.size();
    if (modules >= modules_per_review) {
      first_polled_ = place;
      return;
    }
    if (const uint32_t index = own_[place]; is_due_[index] || claims_.is_urgent(index)) {
      is_due_[index] = !routes_.send_keep(index);
      modules += is_due_[index] ? 0 : claims_.modules_on(index);
    }
  }
}

void Keeper::free_spare_memory() {
  if (unsecured_.size() > 2 * triggers_ + most_released) {
    unsecured_.erase_if([this](NamedRows rows) {
      const auto found = entries_.find(rows.batch);
      return found == entries_.end() || !found->second.unsaved.set().overlaps(rows.set);
    });
  }
  if (entries_.capacity() > 16 * entries_.size() + few_batches) {
    entries_.rehash(0);
  }
}

void Keeper::on_kept(uint32_t readout, Kept kept, bool came_via_builder, ShardReport& report) {
  if (!std::ranges::binary_search(own_, readout) || kept.epoch != epoch_) {
    return;
  }
  const std::optional<ReadoutRoutes::Answer> answer = routes_.on_kept(readout, kept, came_via_builder);
  report.asks_rank = routes_.take_rank_question() || report.asks_rank;
  if (!answer || !is_sensible(kept)) {
    return;
  }
  std::ranges::for_each(kept.links, limit_times);
  claims_.on_kept(readout, kept);
  // A claim that is put off holds up no later one, so ClaimLag must not wait for it.
  if (kept.in_force) {
    kept.in_force = std::max(*kept.in_force, claims_.reached(readout));
  }
  // Samples that may soon be given up must not be promised.
  const WorkVerdict work = deliveries_.judge(readout, world_.now());
  kept.through = work.failing_since ? TriggerId{} : kept.through;
  unsecured_.acknowledge(readout, kept.through);
  gone_.on_kept(readout, kept);
  kept.gone.clear();
  readouts_[readout].last = kept;
  ++readouts_[readout].answers;
  report.answers.push_back({readout, std::move(kept), answer->asked_at, work});
}

/// A trigger whose claim found samples gone is never secured.
void Keeper::list_secured(std::vector<NamedRows>& secured, Budget& budget) {
  std::ranges::copy(std::exchange(without_modules_, {}), std::back_inserter(secured));
  for (std::optional<NamedRows> next; !budget.is_spent() && (next = unsecured_.take());) {
    budget.spend(Budget::per_trigger);
    if (const auto found = entries_.find(next->batch); found != entries_.end()) {
      Rows rows = found->second.unsaved & next->set;
      rows.prefetch();
      budget.spend(rows.size() + rows.windows());
      rows -= rows.where([this](const TriggerRow& row) { return gone_.has_any(row.samples, row.modules); });
      if (const RowSet acknowledged = unsecured_.sift(rows); !acknowledged.empty()) {
        secured.push_back({next->batch, acknowledged});
      }
    }
  }
}

void Keeper::audit(ShardAudit& audit) {
  audit.size = claims_.size();
  audit.overfull = claims_.overfull_modules([this](uint32_t readout) { return !readouts_[readout].is_out; });
  std::ranges::copy_if(own_, std::back_inserter(audit.detoured),
                       [this](uint32_t readout) { return routes_.is_reached_by_detour(readout); });
}

}  // namespace pluck

#include "trigger/shard/shard.h"

#include "format/echo_message.h"
#include "trigger/model/context.h"

namespace pluck {
namespace {

/// The room that one copy of the job's packs takes on the disks, roughly.
uint64_t room_taken(const JobDone& report) {
  uint64_t bytes = 0;
  for (const Part& part : report.parts) {
    bytes += padded_size(std::min(part.pack.blob.size, max_blob_bytes));
  }
  return bytes;
}

}  // namespace

Shard::Shard(World& world, const Config& config, BuilderWatch& builders, const ShardBlock& block, Epoch epoch)
    : world_(world),
      block_(block),
      readouts_(config.nodes_of(Role::readout)),
      builders_(builders.nodes()),
      epoch_(epoch),
      keeper_(world, config, builders, block, epoch),
      dispatcher_(world, config, builders, block, keeper_.lags(), keeper_.deliveries(), keeper_.passes(),
                  std::bind_front(&Shard::complete, this)),
      sorter_(config.detector, block),
      planner_(world, config, block, dispatcher_) {}

void Shard::on_open(Peer peer) {
  if (const auto readout = index_of(peer, readouts_)) {
    keeper_.on_open(*readout);
  }
}

void Shard::on_close(Peer peer) {
  if (const auto readout = index_of(peer, readouts_)) {
    keeper_.on_close(*readout);
  } else if (const auto builder = index_of(peer, builders_)) {
    dispatcher_.on_close(*builder);
  }
}

bool Shard::on_message(Peer peer, const Message& message) {
  if (const auto readout = index_of(peer, readouts_)) {
    return dispatch<Echo>(message, [&](Echo /*echo*/) { keeper_.on_echo(*readout); }) ||
           dispatch<Kept>(message,
                          [&](Kept kept) { keeper_.on_kept(*readout, std::move(kept), false, report_); });
  }
  return dispatch<JobDone, KeptVia>(message, [this](auto body) { from_builder(std::move(body)); });
}

void Shard::from_builder(JobDone done) {
  if (done.epoch != epoch_) {
    return;
  }
  report_.bytes_fetched += done.bytes_fetched;
  report_.room_taken += room_taken(done);
  if (std::optional<Progress> progress = dispatcher_.on_done(std::move(done))) {
    planner_.on_progress(std::move(*progress));
  }
}

/// With what is known only when it goes out.
void Shard::complete(Job& job) const {
  job.epoch = epoch_;
  job.run_id = facts_->log.lineage.id_of(job.run);
  job.unreachable = review_->unreachable;
  job.excluded = facts_->log.excluded;
  job.unheard = facts_->unheard;
}

void Shard::take_orders() {
  for (Budget intake; !orders_.empty() && !intake.is_spent(); orders_.pop_front()) {
    ShardOrders& orders = orders_.front();
    keeper_.take(orders, intake);
    facts_ = orders.facts;
    review_ = orders.review != nullptr ? orders.review : review_;
    dispatcher_.note_wide_flood(orders.terms.is_wide_flood);
    planner_.set_terms(std::move(orders.terms), facts_->log);
    for (FetchBatch& batch : sorter_.batches_of(orders.fetches)) {
      PLUCK_CHECK(review_ != nullptr);
      intake.spend(Budget::per_trigger * batch.rows.size());
      planner_.plan(std::move(batch));
    }
    report_.work = orders.work;
    if (orders.charged) {
      report_.audit = {.charged = *orders.charged,
                       .over_share = planner_.modules_over_share(),
                       .round_times = planner_.round_times()};
      keeper_.audit(*report_.audit);
    }
  }
}

Instant Shard::step() {
  bool has_more_to_do = false;
  const auto run_loop = [&](auto loop) {
    budget_ = Budget();
    loop();
    has_more_to_do = has_more_to_do || budget_.is_spent();
  };
  run_loop([this] { take_orders(); });
  Instant due = never;
  if (review_ != nullptr) {
    run_loop([this] { keeper_.list_secured(report_.secured, budget_); });
    run_loop([this] { dispatcher_.review(budget_); });
    run_loop([this] { dispatcher_.hand_out(budget_); });
    due = planner_.step(review_->silent_links);
    run_loop([this] { dispatcher_.hand_out(budget_); });
  }
  return has_more_to_do || !orders_.empty() ? world_.now() : due;
}

std::optional<ShardReport> Shard::take_report() {
  report_.jobs = dispatcher_.take_finished();
  report_.records = planner_.take_pieces();
  const uint64_t backlog = dispatcher_.backlog_bytes();
  if (report_.answers.empty() && report_.secured.empty() && !report_.asks_rank && report_.jobs.empty() &&
      report_.records.pieces.empty() && !report_.audit && report_.is_full == planner_.is_full() &&
      backlog == reported_backlog_) {
    return std::nullopt;
  }
  reported_backlog_ = backlog;
  report_.is_full = planner_.is_full();
  report_.made_at = world_.now();
  report_.backlogs.reserve(block_.groups.size());
  for (const uint32_t group : block_.groups) {
    report_.backlogs.push_back(dispatcher_.backlogs(group));
  }
  return std::exchange(report_, {.work = report_.work, .is_full = report_.is_full});
}

}  // namespace pluck

#include "trigger/shard/planning/planning_desk.h"

namespace pluck {
namespace {

/// No more wait for a round on another thread, since admission does not see them.
constexpr uint64_t most_unplanned_bytes = 16U << 20;
/// Enough for 8,192 rows on a few modules each, and as many records.
constexpr int64_t work_per_round = 4 * Budget::for_a_loop;
/// The planner sorts this many in a few milliseconds.
constexpr uint64_t many_gaps = 1U << 16;
/// The planner also has to learn of builders that come and go.
constexpr Duration longest_interval = 10ms;

void append(PieceBatch&& more, PieceBatch& batch) {
  if (batch.pieces.empty()) {
    batch = std::move(more);
    return;
  }
  std::ranges::move(more.pieces, std::back_inserter(batch.pieces));
  std::ranges::move(more.uses, std::back_inserter(batch.uses));
  std::ranges::move(more.gaps, std::back_inserter(batch.gaps));
}

}  // namespace

PlanningDesk::PlanningDesk(World& world, const Config& config, const ShardBlock& block,
                           Dispatcher& dispatcher)
    : world_(world),
      block_(block),
      oldest_shared_(2 * Coverage::length(config)),
      detector_(config.detector),
      dispatcher_(dispatcher),
      work_(std::make_shared<Work>(config, block, world_.now())),
      last_round_(world_.now()),
      module_classes_(detector_.modules, JobClass::normal) {}

void PlanningDesk::set_terms(PlanningTerms terms, const LogState& log) {
  log_ = &log;
  left_packs_ = std::move(terms.left_packs);
  is_room_short_ = terms.is_room_short;
  is_wide_flood_ = terms.is_wide_flood;
  is_intake_behind_ = terms.is_intake_behind;
  input_.forget.add(terms.forget);
  if (terms.waives_shares) {
    input_.waives_shares = terms.waives_shares;
  }
  if (!terms.refused_samples.empty()) {
    std::vector<int64_t>& refused = input_.refused_samples;
    refused.resize(detector_.modules);
    std::ranges::transform(refused, terms.refused_samples, refused.begin(), std::plus{});
  }
}

void PlanningDesk::plan(FetchBatch batch) {
  input_since_ = std::min(input_since_, world_.now());
  input_work_ += batch.work();
  unrecorded_ += batch.rows.size();
  input_.batches.push_back(std::move(batch));
}

void PlanningDesk::on_progress(Progress progress) {
  if (const auto taken = taken_.extract(progress.task)) {
    progress.taken = std::make_shared<const TakenPacks>(std::move(taken.mapped().packs));
    progress.gaps.insert(progress.gaps.end(), taken.mapped().gaps.begin(), taken.mapped().gaps.end());
  }
  input_since_ = std::min(input_since_, world_.now());
  if (!progress.gaps.empty()) {
    gaps_ += progress.gaps.size();
    gaps_at_ = world_.now();
  }
  input_.progress.push_back(std::move(progress));
}

std::vector<ModuleId> PlanningDesk::modules_over_share() const {
  std::vector<ModuleId> modules;
  std::ranges::copy_if(block_.modules, std::back_inserter(modules),
                       [this](ModuleId module) { return module_classes_[module.value] == JobClass::bulk; });
  return modules;
}

bool PlanningDesk::is_full() const {
  return is_behind_ || input_work_ > work_per_round ||
         (may_hold_many_gaps() && input_bytes() > most_unplanned_bytes);
}

uint64_t PlanningDesk::input_bytes() const {
  uint64_t bytes = 0;
  for (const FetchBatch& batch : input_.batches) {
    for (uint32_t row = 0; row < batch.rows.size(); ++row) {
      bytes += detector_.module_bytes(batch.rows[row].samples) * batch.modules_of(row).size();
    }
  }
  return bytes;
}

bool PlanningDesk::may_hold_many_gaps() const {
  return gaps_ >= many_gaps;
}

Instant PlanningDesk::step(const SharedLinks& silent) {
  silent_ = silent;
  for (Progress& progress : dispatcher_.take_progress()) {
    on_progress(std::move(progress));
  }
  finish_round_if_done();
  if (const Instant now = world_.now(); now >= next_round()) {
    if (unrecorded_ == 0 && now > gaps_at_ + oldest_shared_) {
      gaps_ = 0;
    }
    world_.offload(may_hold_many_gaps() ? Worker::same : Worker::none, start_round(now));
    finish_round_if_done();
  }
  return next_round();
}

Instant PlanningDesk::next_round() const {
  if (is_under_way_) {
    return never;
  }
  const bool has_input = !input_.batches.empty() || !input_.progress.empty();
  return has_input ? last_round_ : std::min(due_, last_round_ + longest_interval);
}

std::function<void()> PlanningDesk::start_round(Instant now) {
  input_.now = last_round_ = now;
  input_.has_room.resize(dispatcher_.groups().size());
  for (const uint32_t group : block_.groups) {
    for (const JobClass job_class : all_classes) {
      input_.has_room[group][job_class] = dispatcher_.has_room(group, job_class);
    }
  }
  input_.silent = silent_;
  input_.is_room_short = is_room_short_;
  input_.is_wide_flood = is_wide_flood_;
  input_.is_intake_behind = is_intake_behind_;
  input_.budget = Budget(work_per_round);
  std::swap(input_, work_->input);
  input_.forget = {};
  input_.refused_samples.clear();
  input_work_ = 0;
  round_input_since_ = std::exchange(input_since_, never);
  is_under_way_ = true;
  return [work = work_] {
    work->planner.run(work->input, work->output);
    work->input.progress.clear();
    work->input.batches.clear();
    work->is_done.store(true, std::memory_order_release);
  };
}

void PlanningDesk::finish_round_if_done() {
  if (!is_under_way_ || !work_->is_done.exchange(false, std::memory_order_acquire)) {
    return;
  }

  PlanningOutput& output = work_->output;
  due_ = output.due;
  is_behind_ = output.is_behind;
  module_classes_ = output.module_classes;
  for (Order& order : output.orders) {
    if (auto taken = left_packs_ != nullptr ? left_packs_->take_from(order.job, *log_) : std::nullopt) {
      taken_[order.task] = std::move(*taken);
    }
    if (order.job.wanted.empty()) {
      on_progress({order.task});
    } else {
      dispatcher_.submit(std::move(order));
    }
  }
  unrecorded_ -= output.pieces.final_pieces();
  append(std::move(output.pieces), pieces_);
  if (round_input_since_ != never) {
    round_times_.add(world_.now() - round_input_since_);
  }
  is_under_way_ = false;
}

}  // namespace pluck

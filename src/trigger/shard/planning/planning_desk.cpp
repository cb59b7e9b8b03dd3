#include "trigger/shard/planning/planning_desk.h"

namespace pluck {
namespace {

constexpr size_t most_waiting_wishes = 8192;
/// More is planned at once, so that admission sees the backlog before it judges the next trigger.
constexpr uint64_t most_unplanned_bytes = 16U << 20;
/// Enough for most_waiting_wishes on a few modules each, and as many records.
constexpr int64_t work_per_round = 4 * Budget::for_a_loop;
/// The planner sorts this many in a few milliseconds.
constexpr uint64_t many_gaps = 1U << 16;
/// A round with this many wishes is worth the waking of a thread, and so are those that soon follow it.
constexpr size_t least_offloaded_wishes = 128;
constexpr Duration loaded_spell = 20ms;
constexpr Duration loaded_interval = 500us;
/// The planner also has to learn of builders that come and go.
constexpr Duration longest_interval = 10ms;

void add_records(PlanningOutput& output, PieceBatch& batch) {
  const auto first_list = static_cast<uint32_t>(batch.lists.size());
  std::ranges::move(output.lists, std::back_inserter(batch.lists));
  for (auto& [id, lists, missing, awaited] : output.records) {
    const bool has_lack = !missing.empty() || awaited != nullptr;
    batch.pieces.push_back({id, static_cast<uint32_t>(lists.size()), has_lack});
    for (const auto [list, packs] : lists) {
      batch.prefixes.push_back({first_list + list, packs});
    }
    if (has_lack) {
      batch.lacks.push_back({std::move(missing), std::move(awaited)});
    }
  }
}

}  // namespace

PlanningDesk::PlanningDesk(World& world, const Config& config, const ShardBlock& block,
                           Dispatcher& dispatcher, Budget& budget, bool has_own_thread)
    : world_(world),
      block_(block),
      has_own_thread_(has_own_thread),
      oldest_shared_(2 * Coverage::length(config)),
      detector_(config.detector),
      dispatcher_(dispatcher),
      budget_(budget),
      work_(std::make_shared<Work>(config, block, world_.now())),
      last_round_(world_.now()),
      loaded_until_(last_round_),
      module_classes_(detector_.modules, JobClass::normal) {}

void PlanningDesk::set_terms(PlanningTerms terms, const LogState& log) {
  log_ = &log;
  left_packs_ = std::move(terms.left_packs);
  is_room_short_ = terms.is_room_short;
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

void PlanningDesk::plan(Wish&& wish, uint64_t new_bytes, Instant now) {
  input_since_ = std::min(input_since_, now);
  input_bytes_ += std::min(wish.bytes(detector_), new_bytes);
  input_work_ += Budget::per_trigger + std::ssize(wish.modules);
  input_.wishes.push_back(std::move(wish));
  ++unrecorded_;
  if (input_bytes_ > most_unplanned_bytes && !is_under_way_ && !budget_.is_spent() && !may_hold_many_gaps()) {
    start_round(world_.now())();
    budget_.spend(work_->output.work);
    finish_round_if_done();
  }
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
  return is_behind_ || input_.wishes.size() > most_waiting_wishes || input_work_ > work_per_round ||
         (may_hold_many_gaps() && input_bytes_ > most_unplanned_bytes);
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
    if (input_.wishes.size() >= least_offloaded_wishes || is_behind_) {
      loaded_until_ = now + loaded_spell;
    }
    if (unrecorded_ == 0 && now > gaps_at_ + oldest_shared_) {
      gaps_ = 0;
    }
    world_.offload(
        (now < loaded_until_ && !has_own_thread_) || may_hold_many_gaps() ? Worker::same : Worker::none,
        start_round(now));
    finish_round_if_done();
  }
  return next_round();
}

Instant PlanningDesk::next_round() const {
  if (is_under_way_) {
    return never;
  }
  if (due_ <= last_round_) {
    return last_round_;
  }
  if (input_.wishes.empty() && input_.progress.empty()) {
    return std::min(due_, last_round_ + longest_interval);
  }
  return last_round_ < loaded_until_ ? last_round_ + loaded_interval : last_round_;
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
  input_.is_intake_behind = is_intake_behind_;
  input_.budget = Budget(work_per_round);
  std::swap(input_, work_->input);
  input_.forget = {};
  input_.refused_samples.clear();
  input_bytes_ = 0;
  input_work_ = 0;
  round_input_since_ = std::exchange(input_since_, never);
  is_under_way_ = true;
  return [work = work_] {
    work->planner.run(work->input, work->output);
    work->input.progress.clear();
    clear_for_reuse(work->input.wishes);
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
  unrecorded_ -= std::ranges::count(output.records, SharedLinks{}, &PlanningOutput::Record::awaited);
  add_records(output, pieces_);
  if (round_input_since_ != never) {
    round_times_.add(world_.now() - round_input_since_);
  }
  is_under_way_ = false;
}

}  // namespace pluck

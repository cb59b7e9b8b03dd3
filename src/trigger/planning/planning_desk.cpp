#include "trigger/planning/planning_desk.h"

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

}  // namespace

PlanningDesk::PlanningDesk(const TriggerContext& context, Dispatcher& dispatcher, LeftPacks& left_packs,
                           Budget& budget, OnRecord on_record)
    : world_(context.world),
      blobs_(context.blobs),
      last_doubt_(blobs_.last_doubt()),
      oldest_shared_(2 * Coverage::length(context.config)),
      detector_(context.config.detector),
      dispatcher_(dispatcher),
      left_packs_(left_packs),
      budget_(budget),
      on_record_(std::move(on_record)),
      work_(std::make_shared<Work>(context.config, world_.now())),
      last_round_(world_.now()),
      loaded_until_(last_round_),
      module_classes_(detector_.modules, JobClass::normal) {}

void PlanningDesk::forget_all() {
  input_.forget = true;
  has_planned_ = false;
  left_packs_.forget();
}

void PlanningDesk::forget_doubted() {
  const Instant latest = blobs_.last_doubt();
  if (std::exchange(last_doubt_, latest) != latest || latest >= left_packs_.stored_since()) {
    if (has_planned_) {
      doubted_at_.push_back(world_.now());
    }
    forget_all();
  }
}

void PlanningDesk::plan(Trigger& trigger, SharedLinks only, Instant now) {
  // A pack that was stored earlier may have lost a copy (B2). To fetch its samples again is quickest, but
  // takes room each time. So while room is short it is shared, and the PackMender checks it.
  if (!is_room_short_) {
    forget_doubted();
  }
  const bool may_share_doubted = last_doubt_ != blobs_.last_doubt();
  trigger.packs_since = std::min(
      {trigger.packs_since, may_share_doubted ? now - oldest_shared_ : now, left_packs_.stored_since()});
  input_since_ = std::min(input_since_, now);
  Wish& wish = input_.wishes.emplace_back(trigger.id, trigger.samples, trigger.modules,
                                          trigger.share > 0 || trigger.overtakes);
  wish.held = std::chrono::floor<decltype(Wish::held)>(std::clamp<Duration>(now - trigger.ripe_at, 0s, 1h));
  wish.exclusions = trigger.cohort.exclusions;
  if (only != nullptr) {
    const auto done = std::ranges::remove_if(
        wish.modules, [&](ModuleId module) { return !only->overlaps(detector_.links_of(module)); });
    wish.modules.erase(done.begin(), done.end());
    wish.only = std::move(only);
  }
  input_bytes_ += std::min(wish.bytes(detector_), trigger.new_bytes);
  input_work_ += Budget::per_trigger + std::ssize(wish.modules);
  ++unrecorded_;
  has_planned_ = true;
  if (input_bytes_ > most_unplanned_bytes && !is_under_way_ && !budget_.is_spent() && !may_hold_many_gaps()) {
    start_round(world_.now())();
    budget_.spend(work_->output.work);
    finish_round_if_done();
  }
}

void PlanningDesk::on_progress(Progress progress) {
  for (const PackRef& pack : progress.packs) {
    blobs_.doubt_if_unheard(pack.blob.first_copy);
    blobs_.doubt_if_unheard(pack.blob.second_copy);
  }
  left_packs_.add_to(progress);
  input_since_ = std::min(input_since_, world_.now());
  if (!progress.gaps.empty()) {
    gaps_ += progress.gaps.size();
    gaps_at_ = world_.now();
  }
  input_.progress.push_back(std::move(progress));
}

void PlanningDesk::note_refused(const ModuleList& modules, SampleRange samples) {
  input_.refused_samples.resize(detector_.modules);
  for (const ModuleId module : modules) {
    input_.refused_samples[module.value] += is_over_share(module) ? samples.size() : 0;
  }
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
    world_.offload(now < loaded_until_ || may_hold_many_gaps() ? Worker::same : Worker::none,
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
  for (uint32_t group = 0; group < input_.has_room.size(); ++group) {
    for (const JobClass job_class : all_classes) {
      input_.has_room[group][job_class] = dispatcher_.has_room(group, job_class);
    }
  }
  input_.silent = silent_;
  input_.is_room_short = is_room_short_;
  input_.budget = Budget(work_per_round);
  std::swap(input_, work_->input);
  input_.forget = false;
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
    left_packs_.take_from(order);
    if (order.job.wanted.empty()) {
      on_progress({order.task});
    } else {
      dispatcher_.submit(std::move(order));
    }
  }
  std::vector<const PackRef*> packs;
  for (PlanningOutput::Record& record : output.records) {
    unrecorded_ -= record.awaited == nullptr ? 1 : 0;
    packs.clear();
    for (const uint32_t place : record.packs) {
      packs.push_back(&output.packs[place]);
    }
    on_record_(record.id, {packs, record.lists}, std::move(record.missing), record.awaited);
  }
  const bool is_stuck = unrecorded_ > 0 && output.records.empty();
  while (!is_stuck && !doubted_at_.empty() && doubted_at_.front() + oldest_shared_ < world_.now()) {
    doubted_at_.pop_front();
  }
  if (round_input_since_ != never) {
    round_times_.add(world_.now() - round_input_since_);
  }
  is_under_way_ = false;
}

}  // namespace pluck

#include "trigger/shard/planning/planner.h"

#include "trigger/model/prefetch.h"
#include "trigger/shard/planning/task_gaps.h"

namespace pluck {
namespace {

/// A large trigger is cut into several jobs for each builder. All ports then share it evenly, and a small
/// pack that follows one of its packs to storage has little to wait for.
constexpr uint64_t stripes_per_builder = 4;
constexpr uint64_t least_stripe_bytes = 256U << 10;

/// A trigger whose jobs may have this many packs shares no more, so that its lists of them fit a page.
constexpr size_t most_shared_packs = 1U << 16;
/// A long trigger may have this many times more.
constexpr size_t long_trigger_factor = 6;

/// What a job's pack costs the leader's thread to put into a page, in the units of a Budget.
constexpr uint64_t work_per_pack = 8;
/// What a unit of a Budget costs in a CatchUpQueue. It leaves nearly all of the leader's time to new
/// triggers.
constexpr Duration catch_up_time = 2us;
/// While it yields to new decisions, catching up takes this many times as long.
constexpr int yielding_factor = 8;
/// How often the triggers that are held up are tried for an interim record.
constexpr Duration interim_interval = 100ms;
/// While records take whole rounds, as after a stall of the builders, wishes get this part of a round on top.
constexpr int64_t rounds_per_allowance = 4;

bool touches(const Plan& trigger, const std::vector<ModuleId>& modules) {
  return !modules.empty() && std::ranges::any_of(trigger.modules, [&](ModuleId module) {
    return std::ranges::binary_search(modules, module);
  });
}

bool waits_for(const Plan& trigger, const Task& task) {
  return task.packs == nullptr || touches(trigger, task.awaited.modules);
}

RangeSet<LinkId> wanted_links(const Plan& trigger, LinkRange module) {
  const RangeSet<LinkId> all{{module}};
  return trigger.only != nullptr ? all & *trigger.only : all;
}

size_t most_shared_jobs(const ReadoutGroups& groups) {
  size_t most_parts = 1;
  for (const ReadoutGroup& group : groups) {
    most_parts = std::max(most_parts, std::min(group.hosts.size(), group.builders.size() + 1));
  }
  return most_shared_packs / most_parts;
}

/// Of the packs that the task has taken over, only those that the module needs.
void add_packs_for(ModuleId module, const Task& task, std::vector<PackRef>& packs) {
  if (task.taken == nullptr) {
    packs.insert(packs.end(), task.packs->begin(), task.packs->end());
    return;
  }
  packs.insert(packs.end(), task.packs->begin(), task.packs->end() - std::ssize(task.taken->packs));
  for (const auto& use : std::ranges::equal_range(task.taken->uses, module, {}, &TakenPacks::Use::module)) {
    packs.push_back(task.taken->packs[use.place]);
  }
}

void depend_on_window(Plan& trigger, const std::shared_ptr<SharedWindow>& window) {
  trigger.windows.push_back(window);
  if (window->packs == nullptr) {
    ++trigger.unfinished;
    window->dependants.push_back(&trigger);
    window->id = std::max(window->id, trigger.id);
  }
}

}  // namespace

Planner::Planner(const Config& config, const ShardBlock& block, Instant now)
    : detector_(config.detector),
      groups_(config),
      size_limit_(detector_, groups_),
      job_samples_(static_cast<int64_t>(job_bytes / (detector_.sample_bytes() * detector_.links_per_module))),
      stripes_(stripes_per_builder * config.nodes_of(Role::builder).size()),
      most_shared_jobs_(most_shared_jobs(groups_)),
      most_shared_jobs_of_part_(most_shared_jobs_ / block.shards),
      lanes_(config, groups_, budget_),
      sharing_time_(Coverage::length(config)),
      shares_(detector_, block.modules, now),
      open_windows_(detector_, long_trigger_factor * most_shared_jobs_),
      late_notices_(detector_, groups_.size()),
      interim_queue_(detector_, 1) {}

void Planner::run(PlanningInput& input, PlanningOutput& output) {
  ++round_;
  if (input.is_intake_behind && round_ > 1) {
    yielded_ += (input.now - now_) * (yielding_factor - 1) / yielding_factor;
  }
  now_ = input.now;
  budget_ = input.budget;
  output_ = &output;
  output.clear();
  is_room_short_ = input.is_room_short;
  if (!input.forget.empty()) {
    lanes_.forget(input.forget);
    open_windows_.forget([&](ModuleId module) { return input.forget.contains(groups_.of(module)); });
  }
  lanes_.begin_round(now_, now_ - sharing_time_, output);
  for (Progress& progress : input.progress) {
    on_progress(progress);
  }
  notify_dependants();
  const int64_t left_by_records = budget_.left();
  if (budget_.is_spent() && open_windows_.next_close() > now_) {
    budget_ = Budget(input.budget.left() / rounds_per_allowance);
  }
  const int64_t left_for_wishes = budget_.left();
  if (const std::optional<bool> is_waived = std::exchange(input.waives_shares, std::nullopt)) {
    shares_.waive(*is_waived);
  }
  for (ModuleId module; module.value < input.refused_samples.size(); ++module) {
    shares_.charge(module, input.refused_samples[module.value], input.refused_samples[module.value]);
  }
  shares_.review(now_);
  plan_wishes(input.wishes);
  lanes_.seal_due_jobs(input.has_room);
  catch_up(input.silent);
  output.module_classes = shares_.classes();
  output.is_behind = !unplanned_.empty() || !extensions_.empty();
  output.due = budget_.is_spent() || !to_notify_.empty()
                   ? now_
                   : std::min({output.due, open_windows_.next_close(),
                               late_notices_.empty() ? never : late_notices_.next_due() + yielded_});
  output.work = (input.budget.left() - left_by_records) + (left_for_wishes - budget_.left());
}

/// In their order, after those that earlier rounds have left.
void Planner::plan_wishes(std::vector<Wish>& wishes) {
  cover_extensions();
  for (; !unplanned_.empty() && !budget_.is_spent(); unplanned_.pop_front()) {
    plan(std::move(unplanned_.front()));
  }
  for (size_t i = 0; i < wishes.size(); ++i) {
    prefetch(&wishes[std::min(i + prefetch_distance, wishes.size() - 1)]);
    if (budget_.is_spent()) {
      unplanned_.push_back(std::move(wishes[i]));
    } else {
      plan(std::move(wishes[i]));
    }
  }
}

void Planner::plan(Wish wish) {
  Plan& trigger = unfinished_.add();
  static_cast<Wish&>(trigger) = std::move(wish);
  trigger.round = round_;
  ++plans_;
  budget_.spend_on_trigger(trigger.modules.size());
  if (size_limit_.is_large(trigger.samples, trigger.all_modules())) {
    const uint64_t bytes = detector_.module_bytes(trigger.samples) * trigger.all_modules();
    trigger.job_class = JobClass::bulk;
    lanes_.set_stripe_bytes(std::clamp(bytes / stripes_, least_stripe_bytes, job_bytes));
  } else {
    // Triggers that were held back would cut the normal jobs short.
    const JobClass usual =
        trigger.held > deadline_slack || trigger.only != nullptr ? JobClass::bulk : JobClass::normal;
    trigger.job_class = trigger.has_share ? JobClass::reserved : usual;
    lanes_.set_stripe_bytes(std::nullopt);
  }
  if (open_windows_.is_long(trigger.samples)) {
    join_windows(trigger);
  } else {
    cover_all(trigger);
  }
  if (trigger.unfinished == 0) {
    conclude(trigger);
  }
}

void Planner::join_windows(Plan& trigger) {
  const SampleRange samples = trigger.samples;
  trigger.windows.reserve(trigger.modules.size());
  for (const ModuleId module : trigger.modules) {
    const JobClass job_class = shares_.class_of(module, trigger.job_class);
    depend_on_window(trigger, open_windows_.find_or_open(trigger, module, job_class, now_));
    SharedWindow& window = *trigger.windows.back();
    if (window.is_held_up) {
      note_held_up(trigger);
    }
    window.job_class = trigger.job_class;
    window.held = trigger.held;
    const SampleRange had = window.samples;
    for (const SampleRange added :
         {SampleRange{samples.begin, had.begin}, SampleRange{had.end, samples.end}}) {
      if (!added.empty()) {
        ++window.unfinished;
        extensions_.push_back({&window, added, job_class});
      }
    }
    window.samples = {std::min(had.begin, samples.begin), std::max(had.end, samples.end)};
  }
  cover_extensions();
}

/// They take turns, a job at a time, so that all of their readout nodes work at once.
void Planner::cover_extensions() {
  for (; !extensions_.empty() && !budget_.is_spent(); extensions_.pop_front()) {
    const auto [window, range, job_class] = extensions_.front();
    const SampleIndex end = std::min(range.end, range.begin + job_samples_);
    ++plans_;
    if (!window->tasks.empty()) {
      window->tasks.back()->last_plan = plans_;
    }
    cover(*window, {window->modules.front(), {range.begin, end}, job_class});
    if (end < range.end) {
      extensions_.push_back({window, {end, range.end}, job_class});
    } else {
      count_down(*window);
    }
  }
}

/// A window goes round its modules a job at a time, so that all of their readout nodes work at once.
void Planner::cover_all(Plan& trigger) {
  for (SampleRange rest = trigger.samples; !rest.empty(); rest.begin = rest.begin + job_samples_) {
    for (const ModuleId module : trigger.modules) {
      cover(trigger, {module, rest & SampleRange{rest.begin, rest.begin + job_samples_},
                      shares_.class_of(module, trigger.job_class)});
    }
  }
}

bool Planner::can_share(const Task& task, const Plan& trigger, JobClass job_class) const {
  const size_t most_own = trigger.modules_elsewhere > 0 ? most_shared_jobs_of_part_ : most_shared_jobs_;
  const size_t most_jobs =
      trigger.is_shared_window ? static_cast<const SharedWindow&>(trigger).most_shared_jobs : most_own;
  if (trigger.tasks.size() >= most_jobs) {
    return false;
  }
  return !waits_for(trigger, task) || is_room_short_ ||
         ((task.packs != nullptr || task.job_class <= job_class) &&
          task.created - task.held <= now_ - trigger.held + deadline_slack);
}

void Planner::cover(Plan& trigger, Lanes::Request wanted, uint32_t depth) {
  Lanes::Lane& lane = lanes_.lane_of({trigger.cohort, trigger.only, depth});
  while (!wanted.range.empty()) {
    budget_.spend(1);
    Coverage::Stretch stretch = lane.coverage.first_stretch(wanted.module, wanted.range);
    Lanes::Request slice{wanted.module, stretch.range, wanted.job_class, wanted.links};
    if (stretch.task == nullptr || !take_from(**stretch.task, trigger, slice, depth)) {
      stretch.task = &lanes_.request(lane, trigger, slice);
      lane.coverage.assign(slice.range, **stretch.task);
      if (trigger.job_class == JobClass::normal && depth == 0) {
        shares_.charge(slice.module, slice.range.size(), trigger.samples.size());
      }
    }
    depend_on(trigger, *stretch.task);
    wanted.range.begin = slice.range.end;
  }
}

bool Planner::take_from(const Task& task, Plan& trigger, Lanes::Request& slice, uint32_t depth) {
  const LinkRange module = detector_.links_of(slice.module);
  if (!can_share(task, trigger, slice.job_class) ||
      (slice.links != nullptr && !task.asks_again_for(*slice.links, module))) {
    return false;
  }
  if (task.passing.empty()) {
    return true;
  }
  const Lack lack = first_lack(task, trigger, module, slice.range);
  budget_.spend(1 + length_of(lack.links));
  slice.range = lack.range;
  if (lack.links.empty()) {
    return true;
  }
  if (lack.links == (slice.links != nullptr ? *slice.links : wanted_links(trigger, module))) {
    return false;  // The task has nothing to share, and a new one takes its place.
  }
  cover(trigger, {slice.module, slice.range, slice.job_class, &lack.links}, depth + 1);
  return true;
}

void Planner::depend_on(Plan& trigger, const std::shared_ptr<Task>& task) {
  if (std::exchange(task->last_plan, plans_) == plans_) {
    return;
  }
  trigger.tasks.push_back(task);
  if (waits_for(trigger, *task)) {
    ++trigger.unfinished;
    task->dependants.push_back(&trigger);
    task->last_trigger = std::max(task->last_trigger, trigger.id);
    if (task->packs != nullptr) {
      note_held_up(trigger);
    }
  }
}

void Planner::on_progress(Progress& progress) {
  const std::shared_ptr<Task> task = lanes_.sealed(progress.task);
  const bool is_retry = task->packs != nullptr || task->only != nullptr;
  if (task->packs != nullptr) {
    progress.packs.insert(progress.packs.end(), task->packs->begin(), task->packs->end());
  }
  if (progress.taken != nullptr) {
    PLUCK_CHECK(task->packs == nullptr);
    task->taken = std::move(progress.taken);
    progress.packs.insert(progress.packs.end(), task->taken->packs.begin(), task->taken->packs.end());
  }
  task->packs = std::make_shared<const std::vector<PackRef>>(std::move(progress.packs));
  note_gaps(*task, std::move(progress.gaps), round_);
  task->awaited = std::move(progress.awaited);
  const bool is_finished = task->awaited.modules.empty();
  Notice notice{std::exchange(task->dependants, {}), is_finished ? nullptr : task};
  if (is_retry) {
    late_notices_.add(task->group, task->end, std::move(notice));
  } else {
    to_notify_.push_back(std::move(notice));
  }
  if (is_finished) {
    lanes_.finish(progress.task, progress.fetch_time);
  }
}

/// Windows close before a round's wishes are planned, so that no stream of wishes keeps them open.
void Planner::notify_dependants() {
  while (!budget_.is_spent()) {
    if (!to_notify_.empty()) {
      const auto& [plans, task] = to_notify_.front();
      for (; notified_ < plans.size() && !budget_.is_spent(); ++notified_) {
        prefetch(plans[std::min(notified_ + prefetch_distance, plans.size() - 1)]);
        if (Plan& plan = *plans[notified_]; task != nullptr && waits_for(plan, *task)) {
          budget_.spend(plan.modules.size());
          task->dependants.push_back(&plan);
          note_held_up(plan);
        } else {
          count_down(plan);
        }
      }
      if (notified_ == plans.size()) {
        to_notify_.pop_front();
        notified_ = 0;
      }
    } else if (open_windows_.next_close() <= now_) {
      count_down(*open_windows_.close_next());
    } else {
      return;
    }
  }
}

void Planner::catch_up(const SharedLinks& silent) {
  const auto notify = [this](Notice notice) {
    const int64_t before = budget_.left();
    to_notify_.push_back(std::move(notice));
    notify_dependants();
    return catch_up_time * (before - budget_.left());
  };
  while (!budget_.is_spent() && late_notices_.take_due(now_ - yielded_, notify)) {
  }
  // A window that has an extension left lacks tasks.
  if (silent == nullptr || !extensions_.empty()) {
    return;
  }
  if (std::exchange(parked_for_, silent) != silent) {
    held_up_.merge(parked_);
  }
  if (interim_queue_.empty() && now_ >= interim_queued_at_ + interim_interval) {
    interim_queued_at_ = now_;
    for (const auto& [id, trigger] : held_up_) {
      interim_queue_.add(0, trigger->samples.end, id);
    }
  }
  const auto attempt = [&](TriggerId id) {
    const int64_t before = budget_.left();
    try_interim(id, silent);
    return catch_up_time * (before - budget_.left());
  };
  while (!budget_.is_spent() && interim_queue_.take_due(now_ - yielded_, attempt)) {
  }
}

void Planner::note_held_up(Plan& plan) {
  if (plan.only != nullptr || std::exchange(plan.is_held_up, true)) {
    return;
  }
  if (!plan.is_shared_window) {
    held_up_[plan.id] = &plan;
    return;
  }
  for (Plan* trigger : static_cast<SharedWindow&>(plan).dependants) {
    note_held_up(*trigger);
  }
}

bool Planner::has_all_but(const Plan& plan, const RangeSet<LinkId>& links) {
  budget_.spend(1 + plan.tasks.size());
  return std::ranges::all_of(plan.tasks, [&](const std::shared_ptr<Task>& task) {
    return !waits_for(plan, *task) || (task->packs != nullptr && (task->awaited.links - links).empty());
  });
}

void Planner::try_interim(TriggerId id, const SharedLinks& silent) {
  const auto found = held_up_.find(id);
  if (found == held_up_.end() || !has_all_but(*found->second, *silent)) {
    return;
  }
  // With no link on a node that answers, there is no claim to end. The trigger goes on counting against the
  // hold, so that no more are taken than its nodes could keep (A1).
  const auto is_all_silent = [&](ModuleId module) {
    return (RangeSet<LinkId>{{detector_.links_of(module)}} - *silent).empty();
  };
  if (found->second->modules_elsewhere == 0 && std::ranges::all_of(found->second->modules, is_all_silent)) {
    parked_.insert(held_up_.extract(found));
    return;
  }
  for (const std::shared_ptr<SharedWindow>& window : found->second->windows) {
    if (window->unfinished > 0 && window->listed_but != silent) {
      if (!window->is_closed || !has_all_but(*window, *silent)) {
        return;
      }
      list_packs(*window);
      window->listed_but = silent;
    }
  }
  PlanningOutput::Record& record = add_record(*found->second);
  record.awaited = silent;
  std::erase_if(record.missing,
                [&](const Gap& gap) { return gap.range.empty() || silent->contains(gap.link); });
  held_up_.erase(found);
}

void Planner::count_down(Plan& plan) {
  budget_.spend(1);
  PLUCK_CHECK(plan.unfinished > 0);
  if (--plan.unfinished > 0) {
    return;
  }
  if (plan.is_shared_window) {
    finish(static_cast<SharedWindow&>(plan));
  } else {
    conclude(plan);
  }
}

void Planner::list_packs(SharedWindow& window) {
  ++plans_;
  window.last_round = 0;
  window.pack_ends.clear();
  window.missing.clear();
  std::vector<const Task*> tasks;
  for (const std::shared_ptr<Task>& task : window.tasks) {
    if (std::exchange(task->last_plan, plans_) != plans_) {
      tasks.push_back(task.get());
    }
  }
  std::ranges::sort(tasks, std::greater{}, &Task::end);
  std::vector<PackRef> packs;
  packs.reserve(tasks.size());
  for (const Task* task : tasks) {
    add_packs_for(window.modules.front(), *task, packs);
    window.pack_ends.resize(packs.size(), task->end);
    if (task->has_gaps()) {
      add_gaps(*task, window, detector_, window.missing);
    }
  }
  budget_.spend(window.tasks.size() + packs.size() + window.missing.size());
  merge_gaps(window.missing);
  window.packs = std::make_shared<const std::vector<PackRef>>(std::move(packs));
}

void Planner::finish(SharedWindow& window) {
  list_packs(window);
  window.tasks = {};
  to_notify_.push_back({std::exchange(window.dependants, {})});
}

/// A record names a job's packs as one list, so its size does not grow with the hosts of a group.
PlanningOutput::Record& Planner::add_record(const Plan& trigger) {
  const auto list_once = [this](auto& owner) {
    const bool is_new = std::exchange(owner.last_round, round_) != round_;
    if (is_new) {
      owner.list_place = output_->lists.size();
      output_->lists.push_back(owner.packs);
    }
    return is_new;
  };
  PlanningOutput::Record& record = output_->records.emplace_back(trigger.id);
  record.lists.reserve(trigger.tasks.size() + trigger.windows.size());
  for (const std::shared_ptr<Task>& task : trigger.tasks) {
    const std::vector<PackRef>& packs = *task->packs;
    if (!packs.empty()) {
      if (list_once(*task) && packs.size() > 1) {
        budget_.spend(work_per_pack * packs.size());
      }
      record.lists.push_back({task->list_place, static_cast<uint32_t>(packs.size())});
    }
    if (task->has_gaps()) {
      add_gaps(*task, trigger, detector_, record.missing);
    }
  }
  for (const std::shared_ptr<SharedWindow>& window : trigger.windows) {
    const auto too_early = std::ranges::lower_bound(window->pack_ends, trigger.samples.begin, std::greater{});
    // Putting a list into a page is the leader's work, and is paid for here.
    budget_.spend(list_once(*window) ? window->packs->size() : 0);
    record.lists.push_back(
        {window->list_place, static_cast<uint32_t>(too_early - window->pack_ends.begin())});
    if (!window->missing.empty()) {
      add_gaps(window->missing, detector_.links_of(window->modules.front()), trigger.samples, record.missing);
    }
  }
  budget_.spend_on_trigger(record.lists.size() + record.missing.size());
  return record;
}

void Planner::conclude(Plan& trigger) {
  for (const std::shared_ptr<Task>& task : trigger.tasks) {
    PLUCK_CHECK(!waits_for(trigger, *task));
  }
  add_record(trigger);
  if (trigger.is_held_up) {
    held_up_.erase(trigger.id);
    parked_.erase(trigger.id);
  }
  trigger.tasks.clear();
  trigger.windows = SharedWindows();
  unfinished_.erase(trigger);
}

}  // namespace pluck

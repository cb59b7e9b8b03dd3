#include "trigger/planning/planner.h"

#include <absl/cleanup/cleanup.h>

#include "trigger/planning/job_limits.h"
#include "trigger/prefetch.h"

namespace pluck {
namespace {

/// Between hosts a job's time grows with its size, as each copy of its pack is one flow. So jobs are short
/// there, until the builders have this many each.
constexpr uint64_t short_job_bytes = 700'000;
constexpr uint64_t short_jobs_per_builder = 8;
/// A large trigger is cut into several jobs for each builder. All ports then share it evenly, and a small
/// pack that follows one of its packs to storage has little to wait for.
constexpr uint64_t stripes_per_builder = 4;
constexpr uint64_t least_stripe_bytes = 256U << 10;
constexpr uint64_t job_fragments = 1U << 17;
/// A job costs a message for each readout node, so with many nodes jobs are longer.
constexpr Duration job_interval_per_node = 30us;
/// A builder sends those messages one after another. So the modules are cut into sectors of about this many
/// nodes, each with jobs of its own, which several builders work on at once.
constexpr size_t nodes_per_sector = 375;

/// A trigger with this many jobs shares no more, so that its list of packs fits a page.
constexpr size_t most_shared_jobs = 1U << 16;

/// Admission sees a job's age only once it is sealed.
constexpr Duration longest_open = 100ms;

/// Large triggers with few bytes may be one part in this many of a small job.
constexpr uint64_t job_parts_per_rider = 3;
/// A small trigger shares unfinished large jobs if its window on one module is a fair part of a job, unless a
/// builder has had the job for long.
constexpr uint64_t least_bytes_to_share_large = job_bytes / 8;
constexpr Duration most_delay_to_share = 250ms;

bool touches(const Plan& trigger, const std::vector<ModuleId>& modules) {
  return !modules.empty() && std::ranges::any_of(trigger.modules, [&](ModuleId module) {
    return std::ranges::binary_search(modules, module);
  });
}

std::vector<ModuleId> spoiled_modules(const JobResult& result, const Geometry& detector) {
  ModuleList modules(result.deferred.begin(), result.deferred.end());
  for (const Gap& gap : result.gaps) {
    if (gap.reason == GapReason::not_arrived || gap.reason == GapReason::readout_unreachable) {
      modules.push_back(detector.module_of(gap.link));
    }
  }
  modules = sorted_once_each(std::move(modules));
  return {modules.begin(), modules.end()};
}

void add_gaps(const std::vector<Gap>& gaps, LinkRange links, SampleRange range, std::vector<Gap>& missing) {
  const auto end_of = [](const Gap& gap) { return std::pair(gap.link, gap.range.end); };
  for (LinkId link = links.begin; link < links.end; ++link) {
    for (auto gap = std::ranges::upper_bound(gaps, std::pair(link, range.begin), {}, end_of);
         gap != gaps.end() && gap->link == link && gap->range.begin < range.end; ++gap) {
      missing.push_back({link, gap->range & range, gap->reason});
    }
  }
}

/// A very large trigger has a job for every module many times over, so the other modules must cost nothing.
void add_gaps(const std::vector<Gap>& gaps, const Plan& trigger, const Geometry& detector,
              std::vector<Gap>& missing) {
  const auto first = std::ranges::lower_bound(trigger.modules, detector.module_of(gaps.front().link));
  const auto end = std::ranges::upper_bound(trigger.modules, detector.module_of(gaps.back().link));
  for (const ModuleId module : std::ranges::subrange(first, end)) {
    add_gaps(gaps, detector.links_of(module), trigger.samples, missing);
  }
}

uint64_t short_jobs_backlog(const Config& config) {
  const bool is_one_host = std::ranges::all_of(
      config.nodes, [&](const Node& node) { return node.host == config.nodes.front().host; });
  return is_one_host ? 0 : short_job_bytes * short_jobs_per_builder * config.nodes_of(Role::builder).size();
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

Planner::Planner(const Config& config, Instant now)
    : detector_(config.detector),

      job_interval_(std::max<Duration>(shortest_job_interval,
                                       job_interval_per_node * config.nodes_of(Role::readout).size())),
      job_samples_(static_cast<int64_t>(job_bytes / (detector_.sample_bytes() * detector_.links_per_module))),
      stripes_(stripes_per_builder * config.nodes_of(Role::builder).size()),
      short_jobs_backlog_(short_jobs_backlog(config)),
      coverage_(config),
      sharing_time_(Coverage::length(config)),
      module_lanes_(detector_, now),
      open_windows_(detector_) {
  const size_t sectors = std::clamp<size_t>(config.nodes_of(Role::readout).size() / nodes_per_sector, 1,
                                            config.nodes_of(Role::builder).size());
  for (size_t module = 0; module < detector_.modules; ++module) {
    sector_of_.push_back(module * sectors / detector_.modules);
  }
  for (const Lane lane : all_lanes) {
    open_[lane].resize(sectors, {.ranges = std::vector<std::vector<SampleRange>>(detector_.modules)});
    most_bytes_[lane] = job_bytes;
  }
}

void Planner::run(PlanningInput& input, PlanningOutput& output) {
  ++round_;
  now_ = input.now;
  loads_ = input.loads;
  budget_ = input.budget;
  output_ = &output;
  output.clear();
  coverage_.forget_before(input.forget ? never : now_ - sharing_time_);
  if (input.forget) {
    open_windows_.forget_all();
  }
  for (const JobNumber number : input.handed_out) {
    sealed_.at(number)->handed_out = now_;
  }
  for (FinishedJob& finished : input.finished) {
    on_finished(finished);
  }
  notify_dependants();
  module_lanes_.review(now_, loads_[Lane::heavy].delay);
  plan_wishes(input.wishes);
  seal_due_jobs();
  output.module_lanes = module_lanes_.all();
  output.is_behind = !unplanned_.empty() || !extensions_.empty();
  output.due =
      budget_.is_spent() || !to_notify_.empty() ? now_ : std::min(output.due, open_windows_.next_close());
  output.work = input.budget.left() - budget_.left();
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
  ++plans_;
  budget_.spend_on_trigger(trigger.modules.size());
  const Lane lane = choose_lane(trigger);
  if (const auto earlier = handed_back_.extract(trigger.id)) {
    cover_again(trigger, earlier.mapped().tasks, lane);
    join_windows_again(trigger, earlier.mapped().windows, lane);
  } else if (open_windows_.is_long(trigger.samples)) {
    join_windows(trigger, lane);
  } else {
    cover_all(trigger, lane);
  }
  if (trigger.unfinished == 0) {
    conclude(trigger);
  }
}

void Planner::join_windows(Plan& trigger, Lane lane) {
  const SampleRange samples = trigger.samples;
  trigger.windows.reserve(trigger.modules.size());
  for (const ModuleId module : trigger.modules) {
    const Lane own_lane = module_lanes_.of(module, lane);
    depend_on_window(trigger, open_windows_.find_or_open(trigger, module, own_lane, now_));
    SharedWindow& window = *trigger.windows.back();
    const SampleRange had = window.samples;
    for (const SampleRange added :
         {SampleRange{samples.begin, had.begin}, SampleRange{had.end, samples.end}}) {
      if (!added.empty()) {
        ++window.unfinished;
        extensions_.push_back({&window, added, own_lane});
      }
    }
    window.samples = {std::min(had.begin, samples.begin), std::max(had.end, samples.end)};
  }
  cover_extensions();
}

/// They take turns, a job at a time, so that all of their readout nodes work at once.
void Planner::cover_extensions() {
  for (; !extensions_.empty() && !budget_.is_spent(); extensions_.pop_front()) {
    const auto [window, range, lane] = extensions_.front();
    const SampleIndex end = std::min(range.end, range.begin + job_samples_);
    ++plans_;
    if (!window->tasks.empty()) {
      window->tasks.back()->last_plan = plans_;
    }
    cover(*window, window->modules.front(), {range.begin, end}, lane);
    if (end < range.end) {
      extensions_.push_back({window, {end, range.end}, lane});
    } else {
      count_down(*window);
    }
  }
}

/// The first trigger to come back to a spoiled window makes the next attempt, for all that follow.
void Planner::join_windows_again(Plan& trigger, const SharedWindows& earlier, Lane lane) {
  for (std::shared_ptr<SharedWindow> window : earlier) {
    while (window->is_spoiled && window->next_attempt != nullptr) {
      window = window->next_attempt;
    }
    if (!window->is_spoiled) {
      depend_on_window(trigger, window);
      continue;
    }
    window->next_attempt = open_windows_.open_again(*window, now_);
    depend_on_window(trigger, window->next_attempt);
    ++plans_;
    cover_again(*window->next_attempt, std::exchange(window->tasks, {}), lane);
  }
}

/// A window goes round its modules a job at a time, so that all of their readout nodes work at once.
void Planner::cover_all(Plan& trigger, Lane lane) {
  for (SampleRange rest = trigger.samples; !rest.empty(); rest.begin = rest.begin + job_samples_) {
    for (const ModuleId module : trigger.modules) {
      cover(trigger, module, rest & SampleRange{rest.begin, rest.begin + job_samples_},
            module_lanes_.of(module, lane));
    }
  }
}

/// A trigger that was handed back keeps its good tasks, which the Coverage may have forgotten by now.
void Planner::cover_again(Plan& trigger, const Tasks& earlier, Lane lane) {
  budget_.spend(earlier.size());
  for (const std::shared_ptr<Task>& task : earlier) {
    if (!touches(trigger, task->spoiled)) {
      depend_on(trigger, task);
      continue;
    }
    for (const auto& [module, ranges] : task->job.wanted) {
      if (std::ranges::binary_search(trigger.modules, module)) {
        for (const SampleRange range : ranges) {
          cover(trigger, module, range & trigger.samples, module_lanes_.of(module, lane));
        }
      }
    }
  }
}

/// A short window on many modules costs requests, not bytes. So it rides in a small job, most of whose
/// requests go out anyway, if it adds little to that job.
Lane Planner::choose_lane(const Plan& trigger) {
  if (!is_large(detector_, trigger.samples, trigger.modules.size())) {
    return trigger.has_share ? Lane::priority : Lane::small;
  }
  const uint64_t bytes = trigger.bytes(detector_);
  std::vector<OpenJob>& small = open_[Lane::small];
  const uint64_t part = bytes / small.size();
  if (std::ranges::all_of(small, [part](const OpenJob& open) { return part <= open.room_for_riders; })) {
    for (OpenJob& open : small) {
      open.room_for_riders -= part;
    }
    return Lane::small;
  }
  most_bytes_[Lane::large] = std::clamp(bytes / stripes_, least_stripe_bytes, job_bytes);
  return Lane::large;
}

bool Planner::share(Task& task, const Plan& trigger, Lane lane) {
  const size_t most_jobs = trigger.is_shared_window
                               ? static_cast<const SharedWindow&>(trigger).most_shared_jobs
                               : most_shared_jobs;
  if (task.job.run != run_of(trigger.id) || trigger.tasks.size() >= most_jobs) {
    return false;
  }
  if (task.result) {
    return !touches(trigger, task.spoiled);
  }
  if (task.job.lane <= lane) {
    return true;
  }
  // The heavy lane has a small trigger's samples only if their module was heavy a moment ago.
  return lane != Lane::priority &&
         (task.job.lane == Lane::heavy || (task.job.lane == Lane::large && share_large(task, trigger, lane)));
}

bool Planner::share_large(Task& task, const Plan& trigger, Lane lane) {
  if (detector_.module_bytes(trigger.samples) < least_bytes_to_share_large) {
    return false;
  }
  for (OpenJob& open : open_[Lane::large]) {
    if (open.task.get() == &task) {
      seal(open);
    }
  }
  if (task.handed_out) {
    return now_ - *task.handed_out < most_delay_to_share;
  }
  task.job.lane = lane;
  output_->promotions.push_back({task.job.number, ++last_number_, lane});
  return true;
}

void Planner::cover(Plan& trigger, ModuleId module, SampleRange range, Lane lane) {
  while (!range.empty()) {
    budget_.spend(1);
    Coverage::Stretch stretch = coverage_.first_stretch(module, range);
    if (stretch.task == nullptr || !share(**stretch.task, trigger, lane)) {
      stretch.task = &request(trigger, module, stretch.range, lane);
      coverage_.assign(stretch.range, **stretch.task);
    }
    depend_on(trigger, *stretch.task);
    range.begin = stretch.range.end;
  }
}

const std::shared_ptr<Task>& Planner::request(const Plan& trigger, ModuleId module, SampleRange range,
                                              Lane lane) {
  OpenJob& open = open_[lane][sector_of_[module.value]];
  const uint64_t bytes = detector_.module_bytes(range);
  if (open.task && (open.task->bytes + bytes > most_bytes(lane) || open.task->fragments > job_fragments ||
                    open.task->job.run != run_of(trigger.id))) {
    seal(open);
  }
  if (!open.task) {
    open.task =
        std::make_shared<Task>(Task{.job = {.run = run_of(trigger.id), .lane = lane}, .created = now_});
    coverage_.add_task(open.task);
    open.task->dependants.reserve(open.last_dependants);
  }
  std::vector<SampleRange>& ranges = open.ranges[module.value];
  if (!ranges.empty() && ranges.back().end == range.begin) {
    ranges.back().end = range.end;
  } else {
    ranges.push_back(range);
  }
  open.task->job.last_trigger = std::max(open.task->job.last_trigger, trigger.id);
  open.task->end = std::max(open.task->end, range.end);
  open.task->bytes += bytes;
  open.task->fragments += detector_.links_per_module;
  return open.task;
}

uint64_t Planner::most_bytes(Lane lane) const {
  return std::min(most_bytes_[lane],
                  loads_[lane].backlog < short_jobs_backlog_ ? short_job_bytes : job_bytes);
}

void Planner::depend_on(Plan& trigger, const std::shared_ptr<Task>& task) const {
  if (std::exchange(task->last_plan, plans_) == plans_) {
    return;
  }
  trigger.tasks.push_back(task);
  if (!task->result) {
    ++trigger.unfinished;
    task->dependants.push_back(&trigger);
    task->job.last_trigger = std::max(task->job.last_trigger, trigger.id);
  }
}

void Planner::seal(OpenJob& open) {
  budget_.spend_on_trigger(detector_.modules / 8);
  open.task->job.number = ++last_number_;
  Job job = open.task->job;
  for (ModuleId module; module.value < detector_.modules; ++module) {
    if (std::vector<SampleRange>& ranges = open.ranges[module.value]; !ranges.empty()) {
      job.wanted.push_back({module, ranges});
      ranges.clear();
      if (job.lane == Lane::small || job.lane == Lane::heavy) {
        module_lanes_.count(job.wanted.back());
      }
    }
  }
  open.room_for_riders = open.task->bytes / job_parts_per_rider;
  open.last_dependants = open.task->dependants.size();
  loads_[job.lane].backlog += open.task->bytes;
  output_->orders.push_back({std::move(job), last_number_, open.task->bytes, open.task->created});
  sealed_[last_number_] = std::exchange(open.task, nullptr);
  open.last_sealed = now_;
}

/// While the builders have no room an open job grows, so a loaded cluster works in larger batches.
void Planner::seal_due_jobs() {
  for (const Lane lane : all_lanes) {
    for (OpenJob& open : open_[lane]) {
      if (!open.task) {
        continue;
      }
      const Instant seal_at =
          loads_[lane].has_room ? open.last_sealed + job_interval_ : open.task->created + longest_open;
      if (now_ >= seal_at) {
        seal(open);
      } else {
        output_->due = std::min(output_->due, seal_at);
      }
    }
  }
}

void Planner::on_finished(FinishedJob& finished) {
  const std::shared_ptr<Task> kept = std::move(sealed_.extract(finished.order.first_number).mapped());
  Task& task = *kept;
  const JobResult& result = task.result.emplace(std::move(finished.result));
  for (const ModuleRanges& wanted : finished.order.job.wanted) {
    if (std::ranges::binary_search(result.deferred, wanted.module) ||
        std::ranges::binary_search(result.lagging, wanted.module)) {
      module_lanes_.note_slow(wanted.module, now_);
    }
  }
  task.spoiled = spoiled_modules(result, detector_);
  if (!task.spoiled.empty()) {
    task.job.wanted = std::move(finished.order.job.wanted);
  }
  to_notify_.push_back(std::exchange(task.dependants, {}));
}

/// Windows close before a round's wishes are planned, so that no stream of wishes keeps them open.
void Planner::notify_dependants() {
  while (!budget_.is_spent()) {
    if (!to_notify_.empty()) {
      const std::vector<Plan*>& plans = to_notify_.front();
      for (; notified_ < plans.size() && !budget_.is_spent(); ++notified_) {
        prefetch(plans[std::min(notified_ + prefetch_distance, plans.size() - 1)]);
        count_down(*plans[notified_]);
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

void Planner::finish(SharedWindow& window) {
  ++plans_;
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
    const JobResult& result = task->result.value();
    window.is_deferred = window.is_deferred || touches(window, result.deferred);
    window.is_spoiled = window.is_spoiled || touches(window, task->spoiled);
    for (const PackRef& pack : result.packs) {
      packs.push_back(pack);
      window.pack_ends.push_back(task->end);
    }
    if (!result.gaps.empty()) {
      add_gaps(result.gaps, window, detector_, window.missing);
    }
  }
  budget_.spend(window.tasks.size() + window.missing.size());
  merge_gaps(window.missing);
  window.packs = std::make_shared<const std::vector<PackRef>>(std::move(packs));
  if (!window.is_spoiled) {
    window.tasks = {};
  }
  to_notify_.push_back(std::exchange(window.dependants, {}));
}

void Planner::conclude(Plan& trigger) {
  const absl::Cleanup erase = [&] {
    trigger.tasks.clear();
    trigger.windows = SharedWindows();
    unfinished_.erase(trigger);
  };
  PlanningOutput::Record record{trigger.id};
  for (const std::shared_ptr<Task>& task : trigger.tasks) {
    const JobResult& result = task->result.value();
    if (touches(trigger, result.deferred)) {
      hand_back(trigger);
      return;
    }
    if (std::exchange(task->last_round, round_) != round_) {
      task->pack_place = output_->packs.size();
      output_->packs.insert(output_->packs.end(), result.packs.begin(), result.packs.end());
    }
    for (uint32_t pack = 0; pack < result.packs.size(); ++pack) {
      record.packs.push_back(task->pack_place + pack);
    }
    if (!result.gaps.empty()) {
      add_gaps(result.gaps, trigger, detector_, record.missing);
    }
  }
  record.lists.reserve(trigger.windows.size());
  for (const std::shared_ptr<SharedWindow>& window : trigger.windows) {
    if (window->is_deferred) {
      hand_back(trigger);
      return;
    }
    const auto too_early = std::ranges::lower_bound(window->pack_ends, trigger.samples.begin, std::greater{});
    record.lists.push_back({window->packs, static_cast<uint32_t>(too_early - window->pack_ends.begin())});
    // Putting a list into a page is the leader's work, and is paid for here.
    budget_.spend(std::exchange(window->last_round, round_) == round_ ? 0 : window->packs->size());
    if (!window->missing.empty()) {
      add_gaps(window->missing, detector_.links_of(window->modules.front()), trigger.samples, record.missing);
    }
  }
  budget_.spend_on_trigger(record.packs.size() + record.lists.size() + record.missing.size());
  output_->records.push_back(std::move(record));
}

void Planner::hand_back(Plan& trigger) {
  budget_.spend_on_trigger(trigger.modules.size());
  output_->handed_back.push_back(trigger.id);
  handed_back_.emplace(trigger.id, Attempt{std::move(trigger.tasks), std::move(trigger.windows)});
}

}  // namespace pluck

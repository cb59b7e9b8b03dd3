#include "trigger/shard/planning/lanes.h"

namespace pluck {
namespace {

constexpr uint64_t job_fragments = 1U << 17;
/// Admission sees a job's age only once it is sealed.
constexpr Duration longest_open = 100ms;

bool is_idle(const Lanes::Lane& lane) {
  return lane.coverage.empty() && std::ranges::none_of(lane.open, [](const ByClass<Lanes::OpenJob>& jobs) {
           return std::ranges::any_of(all_classes, [&](JobClass kind) { return jobs[kind].task != nullptr; });
         });
}

}  // namespace

Lanes::Lanes(const Config& config, const ReadoutGroups& groups, Budget& budget)
    : detector_(config.detector),
      groups_(groups),
      budget_(budget),
      pace_(config, groups),
      gathered_bytes_(most_gathered_bytes(config, groups)),
      blank_coverage_(config) {}

void Lanes::begin_round(Instant now, Instant shared_since, PlanningOutput& output) {
  now_ = now;
  output_ = &output;
  last_ = nullptr;
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    lane->coverage.forget_before(shared_since);
  }
  std::erase_if(lanes_, [](const std::unique_ptr<Lane>& lane) { return is_idle(*lane); });
}

void Lanes::forget(const RangeSet<uint32_t>& groups) {
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    lane->coverage.forget(groups);
  }
}

Lanes::Lane& Lanes::find_or_open(const Key& key) {
  const auto found = std::ranges::find(lanes_.rbegin(), lanes_.rend(), key, &Lane::key);
  if (found != lanes_.rend()) {
    last_ = found->get();
    return *last_;
  }
  budget_.spend_on_trigger(detector_.modules);
  last_ = lanes_.emplace_back(std::make_unique<Lane>(Lane{key, blank_coverage_})).get();
  last_->open.resize(groups_.size());
  for (const JobClass job_class : all_classes) {
    last_->ranges[job_class].resize(detector_.modules);
  }
  return *last_;
}

/// A job asks for the same links in all ranges of a module.
bool Lanes::can_join(const Lane& lane, const OpenJob& open, const Plan& plan, const Request& wanted) const {
  return open.bytes + detector_.module_bytes(wanted.range) <= open.most_bytes &&
         open.fragments <= job_fragments &&
         std::chrono::abs(Duration{open.task->held} - plan.held) <= deadline_slack &&
         (wanted.links == nullptr || lane.ranges[wanted.job_class][wanted.module.value].empty() ||
          open.task->asks_again_for(*wanted.links, detector_.links_of(wanted.module)));
}

const std::shared_ptr<Task>& Lanes::request(Lane& lane, const Plan& plan, const Request& wanted) {
  const auto [module, range, job_class, links] = wanted;
  const uint32_t group = groups_.of(module);
  OpenJob& open = lane.open[group][job_class];
  if (open.task && !can_join(lane, open, plan, wanted)) {
    seal(lane, group, job_class);
  }
  if (!open.task) {
    open.task = std::make_shared<Task>(Task{
        .job_class = job_class, .group = group, .created = now_, .held = plan.held, .only = lane.key.only});
    open.most_bytes =
        stripe_bytes_ ? most_job_bytes(detector_, groups_[group], *stripe_bytes_) : gathered_bytes_[group];
    lane.coverage.add_task(open.task);
    open.task->dependants.reserve(open.last_dependants);
  }
  std::vector<SampleRange>& ranges = lane.ranges[job_class][module.value];
  if (links != nullptr && ranges.empty()) {
    open.task->asked_again.add(*links);
  }
  if (!ranges.empty() && ranges.back().end == range.begin) {
    ranges.back().end = range.end;
  } else {
    ranges.push_back(range);
  }
  open.task->last_trigger = std::max(open.task->last_trigger, plan.id);
  open.task->end = std::max(open.task->end, range.end);
  open.bytes += detector_.module_bytes(range);
  open.fragments += detector_.links_per_module;
  return open.task;
}

void Lanes::seal(Lane& lane, uint32_t group, JobClass job_class) {
  OpenJob& open = lane.open[group][job_class];
  const Task& task = *open.task;
  budget_.spend_on_trigger(groups_[group].modules.size() / 8);
  Job job{.run = lane.key.cohort.run,
          .last_trigger = task.last_trigger,
          .job_class = job_class,
          .volume = lane.key.cohort.volume};
  if (!task.asked_again.empty()) {
    job.only = task.asked_again;
  } else if (task.only != nullptr) {
    job.only = *task.only;
  }
  for (const ModuleId module : groups_[group].modules) {
    if (std::vector<SampleRange>& ranges = lane.ranges[job_class][module.value]; !ranges.empty()) {
      job.wanted.push_back({module, ranges});
      ranges.clear();
    }
  }
  output_->orders.push_back({.job = std::move(job),
                             .task = ++last_number_,
                             .group = group,
                             .bytes = open.bytes,
                             .created = task.created,
                             .ripe_at = task.created - task.held,
                             .end = task.end});
  open.task->sealed = now_;
  sealed_[last_number_] = open.task;
  open = {.last_sealed = now_, .last_dependants = task.dependants.size()};
}

void Lanes::finish(TaskNumber number, Duration fetch_time) {
  const auto entry = sealed_.extract(number);
  if (const Task& task = *entry.mapped(); task.job_class == JobClass::normal) {
    pace_.note_job(task.group, now_ - task.sealed, fetch_time);
  }
}

void Lanes::seal_due_jobs(std::span<const ByClass<bool>> has_room) {
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    for (uint32_t group = 0; group < groups_.size(); ++group) {
      for (const JobClass job_class : all_classes) {
        if (lane->open[group][job_class].task) {
          seal_if_due(*lane, group, job_class, has_room[group][job_class]);
        }
      }
    }
  }
}

/// While the builders have no room an open job grows, so a loaded cluster works in larger batches.
void Lanes::seal_if_due(Lane& lane, uint32_t group, JobClass job_class, bool has_room) {
  const OpenJob& open = lane.open[group][job_class];
  const Instant next_tick = pace_.due(group, open.last_sealed, open.bytes);
  const Instant seal_at = has_room ? next_tick : open.task->created + longest_open;
  if (now_ >= seal_at) {
    seal(lane, group, job_class);
  } else {
    output_->due = std::min(output_->due, seal_at);
  }
}

}  // namespace pluck

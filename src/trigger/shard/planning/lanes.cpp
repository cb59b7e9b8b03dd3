#include "trigger/shard/planning/lanes.h"

#include "core/heap.h"

namespace pluck {
namespace {

constexpr uint64_t job_fragments = 1U << 17;
/// Admission sees a job's age only once it is sealed.
constexpr Duration longest_open = 100ms;
constexpr size_t most_spare_jobs = 3;
constexpr size_t most_spare_ranges = 4096;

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
      blank_coverage_(config),
      places_(detector_.modules),
      spare_lists_(groups.size()) {}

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
  return *last_;
}

/// A job asks for the same links in all ranges of a module.
bool Lanes::can_join(const OpenJob& open, HeldTime held, const Request& wanted) const {
  return open.bytes + detector_.module_bytes(wanted.range) <= open.most_bytes &&
         open.ranges.size() * detector_.links_per_module <= job_fragments &&
         std::chrono::abs(Duration{open.task->held} - held) <= deadline_slack &&
         (wanted.links == nullptr || !open.task->asked_again.overlaps(detector_.links_of(wanted.module)) ||
          open.task->asks_again_for(*wanted.links, detector_.links_of(wanted.module)));
}

Task& Lanes::request(Lane& lane, TriggerId trigger, HeldTime held, const Request& wanted) {
  const auto [module, range, job_class, links] = wanted;
  const uint32_t group = groups_.of(module);
  OpenJob& open = lane.open[group][job_class];
  if (open.task && !can_join(open, held, wanted)) {
    seal(lane, group, job_class);
  }
  if (!open.task) {
    open.task = new Task;
    open.task->job_class = job_class;
    open.task->group = group;
    open.task->created = now_;
    open.task->held = held;
    open.task->only = lane.key.only;
    open.most_bytes =
        stripe_bytes_ ? most_job_bytes(detector_, groups_[group], *stripe_bytes_) : gathered_bytes_[group];
    lane.coverage.add_task(open.task);
  }
  if (links != nullptr) {
    open.task->asked_again.add(*links);
  }
  open.ranges.emplace_back(module, range);
  open.task->last_trigger = std::max(open.task->last_trigger, trigger);
  open.task->end = std::max(open.task->end, range.end);
  open.bytes += detector_.module_bytes(range);
  return *open.task;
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
  job.wanted = by_module(open, group);
  output_->orders.push_back({.job = std::move(job),
                             .task = ++last_number_,
                             .group = group,
                             .bytes = open.bytes,
                             .created = task.created,
                             .ripe_at = task.created - task.held,
                             .end = task.end});
  open.task->sealed = now_;
  sealed_[last_number_] = open.task;
  open = {.last_sealed = now_, .ranges = std::move(open.ranges)};
  clear_for_reuse(open.ranges);
}

std::vector<ModuleRanges> Lanes::by_module(const OpenJob& open, uint32_t group) {
  for (const auto& [module, range] : open.ranges) {
    ++places_[module.value];
  }
  std::vector<ModuleRanges> lists;
  if (auto& spare = spare_lists_[group]; !spare.empty()) {
    lists = std::move(spare.back());
    spare.pop_back();
  }
  uint32_t place = 0;
  for (const ModuleId module : groups_[group].modules) {
    if (places_[module.value] > 0) {
      ModuleRanges& list = place < lists.size() ? lists[place] : lists.emplace_back();
      list.module = module;
      list.ranges.clear();
      list.ranges.reserve(std::exchange(places_[module.value], place++));
    }
  }
  lists.resize(place);
  for (const auto& [module, range] : open.ranges) {
    std::vector<SampleRange>& ranges = lists[places_[module.value]].ranges;
    if (!ranges.empty() && ranges.back().end == range.begin) {
      ranges.back().end = range.end;
    } else {
      ranges.push_back(range);
    }
  }
  for (const ModuleRanges& list : lists) {
    places_[list.module.value] = 0;
  }
  return lists;
}

void Lanes::finish(TaskNumber number, Duration fetch_time) {
  const auto entry = sealed_.extract(number);
  if (const Task& task = *entry.mapped(); task.job_class == JobClass::normal) {
    pace_.note_job(task.group, now_ - task.sealed, fetch_time);
  }
}

void Lanes::reuse(uint32_t group, std::vector<ModuleRanges> spent) {
  size_t ranges = 0;
  for (const ModuleRanges& wanted : spent) {
    ranges += wanted.ranges.capacity();
  }
  if (ranges > 0 && ranges <= most_spare_ranges && spare_lists_[group].size() < most_spare_jobs) {
    spare_lists_[group].push_back(std::move(spent));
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

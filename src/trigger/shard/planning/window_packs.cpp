#include "trigger/shard/planning/window_packs.h"

namespace pluck {
namespace {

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

bool begins_with(const TaskPacks& list, std::span<Task* const> tasks) {
  return tasks.size() <= list.parts.size() &&
         std::ranges::equal(tasks, std::span(list.parts).first(tasks.size()), {}, &Task::packs,
                            &TaskPacks::Part::whole);
}

std::shared_ptr<TaskPacks> list_for(ModuleId module, std::span<Task* const> tasks) {
  auto list = std::make_shared<TaskPacks>();
  list->parts.reserve(tasks.size());
  std::vector<PackRef> packs;
  packs.reserve(tasks.size() * (tasks.empty() ? 0 : std::min(tasks.front()->pack_count, 16U)));
  for (const Task* task : tasks) {
    add_packs_for(module, *task, packs);
    list->parts.push_back(
        {task->taken == nullptr ? task->packs : nullptr, task->end, static_cast<uint32_t>(packs.size())});
  }
  list->packs = std::make_shared<const std::vector<PackRef>>(std::move(packs));
  return list;
}

}  // namespace

WindowPacks::WindowPacks(std::vector<Task*> tasks, ModuleId module) : tasks_(tasks.size()) {
  std::ranges::sort(tasks, std::greater{},
                    [](const Task* task) { return std::pair(task->end, task->serial); });
  list_ = tasks.empty() ? nullptr : tasks.front()->heads.lock();
  if (list_ == nullptr || !begins_with(*list_, tasks)) {
    list_ = list_for(module, tasks);
    if (!tasks.empty()) {
      tasks.front()->heads = list_;
    }
  }
}

uint32_t WindowPacks::needed_from(SampleIndex begin) const {
  const auto own = std::span(list_->parts).first(tasks_);
  const auto too_early = std::ranges::lower_bound(own, begin, std::greater{}, &TaskPacks::Part::end);
  return too_early == own.begin() ? 0 : std::prev(too_early)->packs_through;
}

}  // namespace pluck

#include "trigger/planning/waiting_room.h"

namespace pluck {
namespace {

/// The end of a long stall must not keep the leader from etcd for so long that a standby takes over.
constexpr int most_for_a_step = 2048;
/// Every node that answers at all has reached this sample.
constexpr SampleIndex any_sample{1};

}  // namespace

WaitingRoom::WaitingRoom(const Config& config, const ModuleWatch& modules,
                         std::function<void(Trigger&)> on_ready)
    : detector_(config.detector),
      patience_(config.longest_lag() + config.link_wait),
      modules_(modules),
      on_ready_(std::move(on_ready)) {}

Instant WaitingRoom::ripe_at(const Trigger& trigger, Now now) const {
  const Duration by_detector = trigger.window.end - now.detector;
  if (by_detector <= 0ns) {
    return now.steady;
  }
  // A window that is out of every clock's reach was accepted before they went back.
  const Duration by_fastest = trigger.window.end - modules_.clocks_of(trigger.modules, now.detector).end;
  const Duration by_modules = modules_.time_until(trigger.window.end, trigger.modules, now.detector);
  return now.steady + std::max(std::min(by_detector, by_modules), std::min(by_fastest, max_lead));
}

Duration WaitingRoom::time_until_end(const Trigger& trigger, Now now) const {
  return modules_.time_until(detector_.time_of(trigger.samples.end - 1), trigger.modules, now.detector,
                             std::max(0ns, trigger.ripe_at - now.steady));
}

void WaitingRoom::enter(Trigger& trigger, Now now) {
  const bool is_overdue = now.steady >= deadline(trigger);
  if (const Duration wait = time_until_end(trigger, now); wait > 0ns && !is_overdue) {
    early_.emplace_hint(early_.end(), std::pair(std::min(now.steady + wait, deadline(trigger)), trigger.id),
                        &trigger);
    return;
  }
  if (modules_.suspects() > 0 && !trigger.samples.empty()) {
    const SampleIndex needed = is_overdue ? any_sample : trigger.samples.end;
    for (const ModuleId module : trigger.modules) {
      if (!modules_.can_answer(module, needed)) {
        lagging_[module].emplace(std::pair(needed, trigger.id), &trigger);
        if (!is_overdue) {
          deadlines_.emplace(std::pair(deadline(trigger), trigger.id), Lagging{module, &trigger});
        }
        return;
      }
    }
  }
  if (is_overdue) {
    note_overdue(trigger, now.steady);
  }
  on_ready_(trigger);
}

/// If the trigger's jobs go out later than this lasts, they may be handed back, and it comes here again.
void WaitingRoom::note_overdue(const Trigger& trigger, Instant now) {
  const SampleRange samples = trigger.samples;
  overdue_ = overdue_.empty()
                 ? samples
                 : SampleRange{std::min(overdue_.begin, samples.begin), std::max(overdue_.end, samples.end)};
  overdue_until_ = now + patience_;
}

Instant WaitingRoom::step(Now now) {
  if (now.steady >= overdue_until_) {
    overdue_ = {};
  }
  if (misjudged_.empty() &&
      std::exchange(clock_changes_, modules_.clock_changes()) != modules_.clock_changes()) {
    misjudged_.swap(early_);
  }
  int left = most_for_a_step;
  const auto take_first = [&](auto& queue) {
    --left;
    return queue.extract(queue.begin()).mapped();
  };
  while (left > 0 && !early_.empty() && early_.begin()->first.first <= now.steady) {
    enter(*take_first(early_), now);
  }
  while (left > 0 && !misjudged_.empty()) {
    enter(*take_first(misjudged_), now);
  }
  while (left > 0 && !deadlines_.empty() && deadlines_.begin()->first.first <= now.steady) {
    const auto [module, trigger] = take_first(deadlines_);
    lagging_.at(module).erase({trigger->samples.end, trigger->id});
    enter(*trigger, now);
  }
  for (auto& [module, queue] : lagging_) {
    while (left > 0 && !queue.empty() && modules_.can_answer(module, queue.begin()->first.first)) {
      Trigger& trigger = *take_first(queue);
      deadlines_.erase({deadline(trigger), trigger.id});
      enter(trigger, now);
    }
  }
  std::erase_if(lagging_, [](const auto& entry) { return entry.second.empty(); });
  if (left == 0) {
    return now.steady;
  }
  return std::min(early_.empty() ? never : early_.begin()->first.first,
                  deadlines_.empty() ? never : deadlines_.begin()->first.first);
}

}  // namespace pluck

#include "trigger/planning/waiting_room.h"

namespace pluck {
namespace {

/// The end of a long stall must not keep the leader from etcd for so long that a standby takes over.
constexpr int most_for_a_step = 2048;

}  // namespace

WaitingRoom::WaitingRoom(const Geometry& detector, const ReadoutWatch& readouts,
                         std::function<void(Trigger&)> on_ready)
    : detector_(detector), readouts_(readouts), on_ready_(std::move(on_ready)) {}

void WaitingRoom::enter(Trigger& trigger, DetectorTime now) {
  const SampleIndex end = trigger.samples.end;
  if (due(trigger) > now) {
    early_.emplace(end, &trigger);
    return;
  }
  if (readouts_.any_suspect() && !trigger.samples.empty()) {
    for (const ModuleId module : trigger.modules) {
      if (!readouts_.can_answer(module, end)) {
        lagging_[module].emplace(end, &trigger);
        return;
      }
    }
  }
  on_ready_(trigger);
}

Duration WaitingRoom::step(DetectorTime now) {
  int left = most_for_a_step;
  const auto let_first_go = [&](Queue& queue) {
    --left;
    enter(*queue.extract(queue.begin()).mapped(), now);
  };
  while (left > 0 && !early_.empty() && due(*early_.begin()->second) <= now) {
    let_first_go(early_);
  }
  for (auto& [module, queue] : lagging_) {
    while (left > 0 && !queue.empty() && readouts_.can_answer(module, queue.begin()->first)) {
      let_first_go(queue);
    }
  }
  std::erase_if(lagging_, [](const auto& entry) { return entry.second.empty(); });
  if (left == 0) {
    return 0ns;
  }
  return early_.empty() ? Duration{1h} : due(*early_.begin()->second) - now;
}

}  // namespace pluck

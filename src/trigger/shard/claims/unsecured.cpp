#include "trigger/shard/claims/unsecured.h"

namespace pluck {

Unsecured::Unsecured(const Config& config)
    : sets_(config), acknowledged_(sets_.on_node.size()), queues_(sets_.nodes.size()) {}

uint32_t Unsecured::add(TriggerId id, const ModuleList& modules) {
  const size_t before = size_;
  for (const ModuleId module : modules) {
    if (std::deque<TriggerId>& triggers = queues_[sets_.of_module[module.value]].triggers;
        triggers.empty() || triggers.back() != id) {
      triggers.push_back(id);
      ++size_;
    }
  }
  return size_ - before;
}

void Unsecured::acknowledge(uint32_t readout, TriggerId through) {
  acknowledged_[readout] = through;
  for (const uint32_t set : sets_.on_node[readout]) {
    Queue& queue = queues_[set];
    queue.acknowledged = through;
    for (const uint32_t other : sets_.nodes[set]) {
      queue.acknowledged = std::min(queue.acknowledged, acknowledged_[other]);
    }
    if (!std::exchange(queue.is_due, true)) {
      due_.push_back(&queue);
    }
  }
}

std::optional<TriggerId> Unsecured::take() {
  while (!due_.empty()) {
    Queue& queue = *due_.front();
    due_.pop_front();
    queue.is_due = !queue.triggers.empty() && queue.triggers.front() <= queue.acknowledged;
    if (queue.is_due) {
      due_.push_back(&queue);
      const TriggerId id = queue.triggers.front();
      queue.triggers.pop_front();
      --size_;
      return id;
    }
  }
  return std::nullopt;
}

void Unsecured::erase_if(absl::FunctionRef<bool(TriggerId)> is_gone) {
  for (Queue& queue : queues_) {
    size_ -= std::erase_if(queue.triggers, is_gone);
  }
}

}  // namespace pluck

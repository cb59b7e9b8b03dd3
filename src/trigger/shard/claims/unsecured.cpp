#include "trigger/shard/claims/unsecured.h"

namespace pluck {

Unsecured::Unsecured(const Config& config, std::span<const uint32_t> own)
    : sets_(config), acknowledged_(sets_.on_node.size()), queues_(sets_.nodes.size() + 1) {
  for (uint32_t set = 0; set < sets_.nodes.size(); ++set) {
    if (std::ranges::find_first_of(sets_.nodes[set], own) == sets_.nodes[set].end()) {
      queues_[set].acknowledged = TriggerId{UINT64_MAX};  // Another shard waits for it.
    }
  }
}

void Unsecured::enter(Queue& queue, const Rows& rows, RowSet set) {
  if (!set.empty()) {
    queue.rows.emplace_hint(queue.rows.end(), rows[set.front()].id, NamedRows{rows.batch().name(), set});
    ++size_;
  }
}

void Unsecured::make_due(Queue& queue) {
  if (!std::exchange(queue.is_due, true)) {
    due_.push_back(&queue);
  }
}

void Unsecured::acknowledge(uint32_t readout, TriggerId through) {
  acknowledged_[readout] = through;
  Queue& fresh = queues_.back();
  for (const uint32_t set : sets_.on_node[readout]) {
    Queue& queue = queues_[set];
    queue.acknowledged = through;
    for (const uint32_t other : sets_.nodes[set]) {
      queue.acknowledged = std::min(queue.acknowledged, acknowledged_[other]);
    }
    fresh.acknowledged = std::max(fresh.acknowledged, queue.acknowledged);
    make_due(queue);
  }
  make_due(fresh);
}

std::optional<NamedRows> Unsecured::take() {
  while (!due_.empty()) {
    Queue& queue = *due_.front();
    due_.pop_front();
    queue.is_due = !queue.rows.empty() && queue.rows.begin()->first <= queue.acknowledged;
    if (queue.is_due) {
      due_.push_back(&queue);
      --size_;
      return queue.rows.extract(queue.rows.begin()).mapped();
    }
  }
  return std::nullopt;
}

RowSet Unsecured::sift(const Rows& rows) {
  const auto awaited_queue = [this](const TriggerRow& row) -> Queue* {
    for (const ModuleId module : row.modules) {
      if (Queue& queue = queues_[sets_.of_module[module.value]]; queue.acknowledged < row.id) {
        return &queue;
      }
    }
    return nullptr;
  };
  RowSet secured;
  for (const auto& [queue, set] : rows.grouped_by(awaited_queue)) {
    if (queue == nullptr) {
      secured = set;
    } else {
      enter(*queue, rows, set);
    }
  }
  return secured;
}

void Unsecured::erase_if(absl::FunctionRef<bool(NamedRows)> is_gone) {
  for (Queue& queue : queues_) {
    size_ -= absl::erase_if(queue.rows, [&](const auto& entry) { return is_gone(entry.second); });
  }
}

}  // namespace pluck

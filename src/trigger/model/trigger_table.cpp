#include "trigger/model/trigger_table.h"

#include "trigger/model/prefetch.h"

namespace pluck {
namespace {

/// A page's triggers leave together, so the spare blocks may outnumber the others, but only so far.
constexpr size_t most_spare_blocks_for_each = 2;
constexpr size_t most_idle_blocks = 16;

}  // namespace

Trigger& TriggerTable::add(TriggerId id) {
  const uint64_t number = id.value / block_size;
  if (blocks_.empty() || blocks_.rbegin()->first != number) {
    if (spare_.empty()) {
      spare_.push_back(std::make_unique<Block>());
    }
    blocks_.emplace_hint(blocks_.end(), number, std::move(spare_.back()));
    spare_.pop_back();
  }
  Block& block = *blocks_.rbegin()->second;
  block.present.set(id.value % block_size);
  if (!spare_.empty()) {
    prefetch(&spare_.back()->triggers[id.value % block_size]);
  }
  Trigger& trigger = block.triggers[id.value % block_size];
  trigger.id = id;
  return trigger;
}

TriggerTable::Block* TriggerTable::search(uint64_t number) {
  const auto found = blocks_.find(number);
  if (found == blocks_.end()) {
    return nullptr;
  }
  shortcuts_[number % shortcut_count] = {number, found->second.get()};
  return found->second.get();
}

void TriggerTable::erase(TriggerId id) {
  Trigger* trigger = find(id);
  PLUCK_CHECK(trigger != nullptr);
  trigger->waiters.clear();
  trigger->packs_since = never;
  trigger->complete = true;
  trigger->is_announced = false;
  trigger->is_unkept = false;
  Shortcut& shortcut = shortcuts_[id.value / block_size % shortcut_count];
  if (shortcut.block->present.reset(id.value % block_size).any()) {
    return;
  }
  auto emptied = blocks_.extract(std::exchange(shortcut, {}).number);
  spare_.push_back(std::move(emptied.mapped()));
  spare_.resize(std::min(spare_.size(), most_idle_blocks + most_spare_blocks_for_each * blocks_.size()));
}

Trigger* TriggerTable::after(TriggerId id) {
  if (Trigger* next = find(id + 1)) {
    return next;
  }
  for (auto entry = blocks_.lower_bound(id.value / block_size); entry != blocks_.end(); ++entry) {
    Block& block = *entry->second;
    for (size_t place = 0; place < block_size; ++place) {
      if (block.present[place] && entry->first * block_size + place > id.value) {
        return &block.triggers[place];
      }
    }
  }
  return nullptr;
}

}  // namespace pluck

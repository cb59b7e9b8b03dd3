#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <bitset>
#include <memory>

#include "trigger/model/trigger.h"

namespace pluck {

/// The unsaved triggers, in order. A trigger stays where it is until it is erased.
///
/// Neighbours share a block, so triggers that pass through together lie together in memory, and a trigger
/// that lingers keeps only its own block alive.
class TriggerTable {
 public:
  /// `id` must be above all others.
  Trigger& add(TriggerId id);
  Trigger* find(TriggerId id) {
    const uint64_t number = id.value / block_size;
    const Shortcut shortcut = shortcuts_[number % shortcut_count];
    Block* block = shortcut.number == number ? shortcut.block : search(number);
    return block != nullptr && block->present[id.value % block_size] ? &block->triggers[id.value % block_size]
                                                                     : nullptr;
  }
  void erase(TriggerId id);

  /// The first trigger above `id`, or null.
  Trigger* after(TriggerId id);
  Trigger* first() { return after(TriggerId{0}); }

 private:
  static constexpr uint64_t block_size = 16;
  struct Block {
    std::bitset<block_size> present;
    std::array<Trigger, block_size> triggers;
  };

  /// Enough for the triggers that are under way at the highest rates.
  static constexpr size_t shortcut_count = 8192;
  struct Shortcut {
    uint64_t number = UINT64_MAX;
    Block* block = nullptr;
  };

  /// Leaves a shortcut to what it finds.
  Block* search(uint64_t number);

  absl::btree_map<uint64_t, std::unique_ptr<Block>> blocks_;
  std::vector<std::unique_ptr<Block>> spare_;
  std::vector<Shortcut> shortcuts_ = std::vector<Shortcut>(shortcut_count);
};

}  // namespace pluck

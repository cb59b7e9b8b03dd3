#pragma once

#include <array>
#include <list>

#include "trigger/shard/planning/task.h"

namespace pluck {

/// Owns the plans of the unfinished triggers. Those that begin together share a block of memory, which is
/// freed with the last of them.
class PlanPool {
 public:
  Plan& add() {
    if (blocks_.empty() || blocks_.back().added == block_size) {
      blocks_.emplace_back();
    }
    Block& block = blocks_.back();
    Slot& slot = block.slots[block.added++];
    slot.block = std::prev(blocks_.end());
    return slot;
  }

  /// It must have come from add().
  void erase(Plan& plan) {
    const auto block = static_cast<Slot&>(plan).block;
    if (++block->erased == block_size) {
      blocks_.erase(block);
    }
  }

 private:
  static constexpr size_t block_size = 16;

  struct Block;
  struct Slot : Plan {
    std::list<Block>::iterator block;
  };
  struct Block {
    size_t added = 0;
    size_t erased = 0;
    std::array<Slot, block_size> slots;
  };

  std::list<Block> blocks_;
};

}  // namespace pluck

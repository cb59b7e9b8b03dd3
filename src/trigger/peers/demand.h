#pragma once

#include <array>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "core/geometry.h"

namespace pluck {

/// How many unsaved triggers need each frame of each module. Overlapping windows count once towards a
/// module's size, which is what its hold areas would have to keep. All ranges are of whole frames.
///
/// Time is cut into blocks, which all modules share, so a trigger costs one search however many it has.
class Demand {
 public:
  explicit Demand(size_t modules) : sizes_(modules) {}

  void add(SampleRange range, std::span<const ModuleId> modules);
  /// They must have been added.
  void remove(SampleRange range, std::span<const ModuleId> modules);

  /// The number of samples that are needed.
  int64_t size(ModuleId module) const { return sizes_[module.value]; }
  int64_t total_size() const { return total_size_; }
  /// By how much size() would grow with this range.
  int64_t growth(ModuleId module, SampleRange range) const;
  /// What is needed, ascending.
  std::vector<SampleRange> ranges(ModuleId module) const;

 private:
  static constexpr int64_t block_frames = 64;
  struct Row {
    uint64_t needed = 0;  ///< A bit for each count that is not 0.
    std::array<uint32_t, block_frames> counts{};
  };
  struct Block {
    std::vector<std::unique_ptr<Row>> rows;  ///< By module, and null if nothing is needed.
    size_t used_rows = 0;
  };
  struct Shortcut {
    int64_t number = -1;
    Block* block = nullptr;
  };

  /// Calls `visit` with the number of each block that the range touches, and its first and end frame in
  /// there.
  template <class Visit>
  static void for_each_block(SampleRange range, Visit visit);

  Shortcut& shortcut_to(int64_t number) {
    return shortcuts_[static_cast<size_t>(number) % shortcuts_.size()];
  }
  /// Makes the block if there is none.
  Block& block_at(int64_t number);

  std::vector<int64_t> sizes_;
  int64_t total_size_ = 0;
  std::map<int64_t, Block> blocks_;
  std::array<Shortcut, 256> shortcuts_;
};

}  // namespace pluck

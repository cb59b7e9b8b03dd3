#include "trigger/peers/demand.h"

#include <bit>

namespace pluck {
namespace {

uint64_t bits_between(int64_t first, int64_t end) {
  return (~uint64_t{0} >> (64 - (end - first))) << first;
}

}  // namespace

template <class Visit>
void Demand::for_each_block(SampleRange range, Visit visit) {
  const int64_t end = range.end.value / frame_samples;
  for (int64_t frame = range.begin.value / frame_samples; frame < end;) {
    const int64_t block = frame / block_frames;
    const int64_t start = block * block_frames;
    visit(block, frame - start, std::min(end - start, block_frames));
    frame = start + block_frames;
  }
}

Demand::Block& Demand::block_at(int64_t number) {
  Shortcut& shortcut = shortcut_to(number);
  if (shortcut.number != number) [[unlikely]] {
    shortcut = {number, &blocks_[number]};
    shortcut.block->rows.resize(sizes_.size());
  }
  return *shortcut.block;
}

void Demand::add(SampleRange range, std::span<const ModuleId> modules) {
  if (modules.empty()) {
    return;
  }
  for_each_block(range, [&](int64_t number, int64_t first, int64_t end) {
    Block& block = block_at(number);
    const uint64_t bits = bits_between(first, end);
    for (const ModuleId module : modules) {
      std::unique_ptr<Row>& row = block.rows[module.value];
      if (row == nullptr) [[unlikely]] {
        row = std::make_unique<Row>();
        ++block.used_rows;
      }
      int64_t grown = 0;
      for (int64_t frame = first; frame < end; ++frame) {
        grown += row->counts[frame]++ == 0 ? frame_samples : 0;
      }
      row->needed |= bits;
      sizes_[module.value] += grown;
      total_size_ += grown;
    }
  });
}

void Demand::remove(SampleRange range, std::span<const ModuleId> modules) {
  for_each_block(range, [&](int64_t number, int64_t first, int64_t end) {
    Block& block = block_at(number);
    for (const ModuleId module : modules) {
      std::unique_ptr<Row>& row = block.rows[module.value];
      int64_t shrunk = 0;
      for (int64_t frame = first; frame < end; ++frame) {
        const uint64_t is_free = --row->counts[frame] == 0 ? 1 : 0;
        row->needed ^= is_free << frame;
        shrunk += static_cast<int64_t>(is_free) * frame_samples;
      }
      sizes_[module.value] -= shrunk;
      total_size_ -= shrunk;
      if (row->needed == 0) [[unlikely]] {
        row.reset();
        --block.used_rows;
      }
    }
    if (block.used_rows == 0) {
      shortcut_to(number) = {};
      blocks_.erase(number);
    }
  });
}

int64_t Demand::growth(ModuleId module, SampleRange range) const {
  int64_t frames = 0;
  for_each_block(range, [&](int64_t number, int64_t first, int64_t end) {
    const auto found = blocks_.find(number);
    const Row* row = found == blocks_.end() ? nullptr : found->second.rows[module.value].get();
    frames += std::popcount(bits_between(first, end) & ~(row == nullptr ? 0 : row->needed));
  });
  return frames * frame_samples;
}

std::vector<SampleRange> Demand::ranges(ModuleId module) const {
  SampleSet needed;
  for (const auto& [number, block] : blocks_) {
    const SampleIndex start{number * block_frames * frame_samples};
    const Row* row = block.rows[module.value].get();
    for (uint64_t bits = row == nullptr ? 0 : row->needed; bits != 0;) {
      const int first = std::countr_zero(bits);
      const int end = first + std::countr_one(bits >> first);
      needed.add({start + first * frame_samples, start + end * frame_samples});
      bits &= ~bits_between(first, end);
    }
  }
  return std::move(needed.ranges);
}

}  // namespace pluck
